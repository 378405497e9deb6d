package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
)

// roleOperator is not a config.Role, because an operator runs no process.
const roleOperator = "operator"

// developmentRecordLifetime is the record lifetime of "init network --development".
const developmentRecordLifetime = 10 * time.Minute

func newInitCommand() *cobra.Command {
	var networkPath, identityPath string
	var flags *directoryFlags
	command := &cobra.Command{
		Use:   "init --data-dir D",
		Short: "Create an identity and its data directory, and print the peer id",
		Long: `Create an identity and its data directory, and print the peer id.
The flags are written to config.toml. --role operator creates only a key.
In a directory with a restored key and network file, it writes only config.toml.

For a new network, create the coordinators and operators first, without --network.
Pass their ids to "init network", and copy its file into each coordinator's directory.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, key, settings := flags.path, identity.GenerateKey(), config.NewPeer(config.RoleServer)
			if err := settings.ApplyOverrides(flags.getOverrides()); err != nil {
				return markInvalidInput(err)
			}
			if identityPath == "" && networkPath == "" && settings.Role != roleOperator && lacksOnlySettings(directory) {
				return completeDirectory(command, directory, settings)
			}
			if identityPath != "" {
				var err error
				if key, err = config.ImportKey(identityPath); err != nil {
					return markInvalidInput(err)
				}
			}
			if err := initDirectory(directory, networkPath, key, settings); err != nil {
				return err
			}
			if settings.Role == config.RoleCoordinator && identityPath == "" {
				if err := config.AllowFounding(directory); err != nil {
					return err
				}
			}
			if networkPath == "" && settings.Role != roleOperator {
				command.PrintErrf("Before starting, copy the network file to %s.\n", filepath.Join(directory, config.NetworkFileName))
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), key.ID())
			return err
		},
	}
	flags = addDirectoryFlags(command)
	command.Flags().StringVar(&networkPath, "network", "", "network `file` to copy into the directory")
	command.Flags().StringVar(&identityPath, "identity", "", "`file` with an existing libp2p Ed25519 key: a Kubo config, PEM or protobuf")
	command.AddCommand(newInitNetworkCommand())
	return command
}

// lacksOnlySettings reports whether directory has a key and a network file, as from a backup, but no config.toml.
func lacksOnlySettings(directory string) bool {
	hasFile := func(name string) bool {
		_, err := os.Lstat(filepath.Join(directory, name))
		return !errors.Is(err, fs.ErrNotExist)
	}
	return hasFile(config.KeyFileName) && hasFile(config.NetworkFileName) && !hasFile(config.PeerFileName)
}

// completeDirectory writes config.toml, and prints the id of the existing key. A coordinator may not found a network with it.
func completeDirectory(command *cobra.Command, directory string, settings config.Peer) error {
	key, err := config.LoadKey(filepath.Join(directory, config.KeyFileName))
	_, addressErr := settings.GetAdvertisedAddress(settings.Listen)
	if err := errors.Join(err, settings.Validate(), addressErr); err != nil {
		return markInvalidInput(err)
	}
	if err := config.SavePeer(filepath.Join(directory, config.PeerFileName), settings); err != nil {
		return err
	}
	_, err = fmt.Fprintln(command.OutOrStdout(), key.ID())
	return err
}

func initDirectory(directory, networkPath string, key identity.Key, settings config.Peer) error {
	if settings.Role == roleOperator {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return err
		}
		return config.SaveKey(filepath.Join(directory, config.KeyFileName), key)
	}
	_, err := settings.GetAdvertisedAddress(settings.Listen)
	if err := errors.Join(settings.Validate(), err); err != nil {
		return markInvalidInput(err)
	}
	var network *config.Network
	if networkPath != "" {
		if network, err = config.LoadNetwork(networkPath); err != nil {
			return markInvalidInput(err)
		}
	}
	return config.InitDirectory(directory, key, network, settings)
}

func newInitNetworkCommand() *cobra.Command {
	var (
		path                               string
		coordinators, operators, bootstrap []string
		isDevelopment, isNewOnly           bool
	)
	command := &cobra.Command{
		Use:   "network --coordinator PEER_ID@HOST:PORT...",
		Short: "Write the file of a new network, and print the network id",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			network := &config.Network{ID: identity.NewNetworkID(), Parameters: config.NewProductionParameters()}
			if isDevelopment {
				network.Parameters = config.NewDevelopmentParameters(developmentRecordLifetime)
			}
			network.StartNewOnly = isNewOnly
			var errs [3]error
			var namedCoordinators, namedBootstrap []config.NamedEndpoint
			namedCoordinators, errs[0] = parseAll("--coordinator", coordinators, config.ParseNamedEndpoint)
			network.Operators, errs[1] = parseAll("--operator", operators, identity.ParsePeerID)
			namedBootstrap, errs[2] = parseAll("--bootstrap", bootstrap, config.ParseNamedEndpoint)
			network.Coordinators, network.Bootstrap = network.AddHostNames(namedCoordinators), network.AddHostNames(namedBootstrap)
			if err := errors.Join(errs[:]...); err != nil {
				return markInvalidInput(err)
			}
			if err := network.Validate(); err != nil {
				return markInvalidInput(err)
			}
			if _, err := os.Lstat(path); err == nil {
				return fmt.Errorf("%s: %w; a new file would be a different network", path, fs.ErrExist)
			}
			if err := config.SaveNetwork(path, network); err != nil {
				return err
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), network.ID)
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&path, "output", config.NetworkFileName, "`file` to create")
	flags.StringSliceVar(&coordinators, "coordinator", nil, "a coordinator, as `PEER_ID@HOST:PORT` (repeatable; at least one)")
	flags.StringSliceVar(&operators, "operator", nil, "`PEER_ID` of a key that may sign commands (repeatable)")
	flags.StringSliceVar(&bootstrap, "bootstrap", nil, "a server to ask first, as `PEER_ID@HOST:PORT` (repeatable)")
	flags.BoolVar(&isNewOnly, "new-only", false, "start in the new-only phase, in which no multihash is ever written to v1")
	flags.BoolVar(&isDevelopment, "development", false, "use the short timers of a development network")
	return command
}

func parseAll[T any](flagName string, texts []string, parse func(string) (T, error)) ([]T, error) {
	values := make([]T, len(texts))
	for i, text := range texts {
		var err error
		if values[i], err = parse(text); err != nil {
			return nil, fmt.Errorf("%s: %w", flagName, err)
		}
	}
	return values, nil
}
