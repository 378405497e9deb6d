package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
)

// dataDirectoryVariable is the default of --data-dir.
const dataDirectoryVariable = config.VariablePrefix + "DATA_DIR"

// settingChoices are the shell completions of the keys that have few values.
var settingChoices = map[string][]string{
	"role":       {string(config.RoleServer), string(config.RoleClient), string(config.RoleCoordinator)},
	"log_level":  {"debug", "info", "warn", "error"},
	"log_format": {config.LogFormatText, config.LogFormatJSON},
}

// directoryFlags is --data-dir and one flag for each key of config.toml.
type directoryFlags struct {
	path string
	// keyPath and networkPath are empty without addSourceFlags.
	keyPath, networkPath string
	settings             []*settingFlag
}

// settingFlag implements pflag.Value.
type settingFlag struct {
	setting config.Setting
	values  []string
}

func (f *settingFlag) String() string { return f.setting.Default }

func (f *settingFlag) Type() string {
	if f.setting.Kind == reflect.Bool {
		return "bool"
	}
	return "value"
}

func (f *settingFlag) Set(text string) error {
	if f.setting.Kind != reflect.Slice {
		f.values = nil
	}
	f.values = append(f.values, text)
	return nil
}

func addDataDirectoryFlag(command *cobra.Command) *directoryFlags {
	d := &directoryFlags{}
	command.Flags().StringVar(&d.path, "data-dir", "", "data `directory` (required, or "+dataDirectoryVariable+")")
	cobra.CheckErr(command.MarkFlagDirname("data-dir"))
	command.PreRunE = func(*cobra.Command, []string) error {
		if d.path = cmp.Or(d.path, os.Getenv(dataDirectoryVariable)); d.path == "" {
			return errors.New("--data-dir is required")
		}
		return nil
	}
	return d
}

func addDirectoryFlags(command *cobra.Command) *directoryFlags {
	d := addDataDirectoryFlag(command)
	for _, setting := range config.ListSettings() {
		value := &settingFlag{setting: setting}
		d.settings = append(d.settings, value)
		if flag := command.Flags().VarPF(value, setting.Flag, "", setting.Description); setting.Kind == reflect.Bool {
			flag.NoOptDefVal = "true"
		}
		cobra.CheckErr(command.RegisterFlagCompletionFunc(setting.Flag, cobra.FixedCompletions(settingChoices[setting.Key], cobra.ShellCompDirectiveNoFileComp)))
	}
	return d
}

func (d *directoryFlags) getOverrides() (overrides []config.Override) {
	for _, flag := range d.settings {
		if flag.values != nil {
			overrides = append(overrides, config.Override{Setting: flag.setting, Source: "--" + flag.setting.Flag, Value: strings.Join(flag.values, ",")})
		}
	}
	return overrides
}

// directory is the configuration of a process.
type directory struct {
	path     string
	key      identity.Key
	network  *config.Network
	settings config.Peer
	logger   *slog.Logger
}

// loadDirectory reads the files, applies the environment and then the flags, and
// logs to logOutput what is suspicious but does not prevent a start.
func (d *directoryFlags) loadDirectory(logOutput io.Writer) (loaded directory, err error) {
	overrides, unknownNames := config.ParseEnvironment(os.Environ())
	loaded.path = d.path
	sources := d.getSources()
	exposure := config.DescribeExposure(sources.GetKeyPath())
	if loaded.key, loaded.network, loaded.settings, err = sources.Load(append(overrides, d.getOverrides()...)...); err != nil {
		return loaded, markInvalidInput(err)
	}
	loaded.logger = newLogger(logOutput, loaded.settings)
	// Not an error: orchestrators derive variables such as WAYFERN_PORT from a service's name.
	for _, name := range slices.DeleteFunc(unknownNames, func(name string) bool {
		return slices.Contains([]string{dataDirectoryVariable, tokenFileVariable, urlVariable, keyFileVariable, networkFileVariable, foundUntilVariable}, name)
	}) {
		loaded.logger.Warn("ignoring an environment variable that names no key of "+config.PeerFileName, "variable", name)
	}
	if exposure != "" && config.DescribeExposure(sources.GetKeyPath()) == "" { // a read-only key for a group is as intended
		loaded.logger.Warn("the key file was open to other users", "detail", exposure)
	}
	return loaded, nil
}

func newLogger(output io.Writer, settings config.Peer) *slog.Logger {
	output = &logWriter{output: output}
	options := &slog.HandlerOptions{Level: settings.LogLevel}
	if settings.LogFormat == config.LogFormatJSON {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

func newConfigCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "config --data-dir D",
		Short: "Check a data directory's configuration, and print what serve would use",
		Args:  cobra.NoArgs,
	}
	flags := addDirectoryFlags(command).addSourceFlags(command)
	isNetwork := command.Flags().Bool("network", false, "print "+config.NetworkFileName+" with its defaults, instead of "+config.PeerFileName)
	command.RunE = func(command *cobra.Command, _ []string) error {
		loaded, err := flags.loadDirectory(command.ErrOrStderr())
		if err != nil {
			return err
		}
		if _, err := loaded.settings.GetAdvertisedAddress(loaded.settings.Listen); err != nil {
			return markInvalidInput(err)
		}
		text, err := config.EncodePeer(loaded.settings)
		if *isNetwork {
			text, err = config.EncodeNetwork(loaded.network)
		}
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s", text)
		}
		return err
	}
	return command
}

// loadSecret loads a key or a token, and warns if other users had access to it.
func loadSecret[T any](command *cobra.Command, path string, load func(string) (T, error)) (T, error) {
	exposure := config.DescribeExposure(path)
	secret, err := load(path)
	if err == nil && exposure != "" {
		command.PrintErrln("warning:", exposure)
	}
	return secret, markInvalidInput(err)
}
