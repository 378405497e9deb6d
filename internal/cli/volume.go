package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/node"
)

// The defaults of --key-file, --network-file and --found-until.
const (
	keyFileVariable     = config.VariablePrefix + "KEY_FILE"
	networkFileVariable = config.VariablePrefix + "NETWORK_FILE"
	foundUntilVariable  = config.VariablePrefix + "FOUND_UNTIL"
)

// maxFoundingWindow keeps a value that stays in a manifest from founding a second history after a loss of the volumes.
const maxFoundingWindow = 24 * time.Hour

// addSourceFlags is for the commands that read the key and the network file of a process.
func (d *directoryFlags) addSourceFlags(command *cobra.Command) *directoryFlags {
	command.Flags().StringVar(&d.keyPath, "key-file", "", "read the key from this `file`, which may be read-only (or "+keyFileVariable+")")
	command.Flags().StringVar(&d.networkPath, "network-file", "", "read this network `file`; the data directory then needs no init (or "+networkFileVariable+")")
	return d
}

func (d *directoryFlags) getSources() config.Sources {
	return config.Sources{Directory: d.path, KeyPath: cmp.Or(d.keyPath, os.Getenv(keyFileVariable)), NetworkPath: cmp.Or(d.networkPath, os.Getenv(networkFileVariable))}
}

// prepareVolume does the work of init for a start with --network-file. It changes nothing
// in a directory that has been used, or if the configuration is invalid.
func (d *directoryFlags) prepareVolume(foundUntil string) error {
	sources := d.getSources()
	isFoundingAllowed, err := parseFoundingDeadline(cmp.Or(foundUntil, os.Getenv(foundUntilVariable)))
	if err != nil || sources.NetworkPath == "" {
		return markInvalidInput(err)
	}
	overrides, _ := config.ParseEnvironment(os.Environ())
	_, settings, err := sources.LoadWithoutKey(append(overrides, d.getOverrides()...)...)
	if err == nil {
		_, err = settings.GetAdvertisedAddress(settings.Listen)
	}
	if err != nil {
		return markInvalidInput(err)
	}
	isUsed, err := node.IsDirectoryUsed(d.path)
	if err != nil {
		return err
	}
	if _, err := os.Lstat(sources.GetKeyPath()); err != nil && (sources.KeyPath != "" || isUsed || settings.Role == config.RoleCoordinator) {
		return markInvalidInput(fmt.Errorf("no key: only a server or client with an empty data directory gets a random one; check --key-file or %s: %w", keyFileVariable, err))
	}
	if isUsed {
		return nil
	}
	if err := os.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	if sources.KeyPath == "" {
		err = config.CreateKeyUnlessPresent(d.path)
	}
	if settings.Role == config.RoleCoordinator && isFoundingAllowed {
		err = errors.Join(err, config.AllowFounding(d.path))
	}
	return err
}

// parseFoundingDeadline reports whether text, which may be empty, is a time in the future.
func parseFoundingDeadline(text string) (isInFuture bool, err error) {
	if text == "" {
		return false, nil
	}
	deadline, err := time.Parse(time.RFC3339, text)
	if err != nil || time.Until(deadline) > maxFoundingWindow {
		return false, fmt.Errorf("--found-until or %s is %q, expected a time at most %s ahead, such as %s",
			foundUntilVariable, text, maxFoundingWindow, time.Now().Add(time.Hour).UTC().Format(time.RFC3339))
	}
	return time.Until(deadline) > 0, nil
}
