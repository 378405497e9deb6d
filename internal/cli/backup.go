package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/gofrs/flock"
	"github.com/ipfs/go-cid"
	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/backup"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/node"
)

func newProvideBackupCommand() *cobra.Command {
	return NewAPICommand("backup FILE", "Save the running peer's catalog, with its groups, to FILE or to standard output if that is -", cobra.ExactArgs(1),
		func(command *cobra.Command, client *httpapi.Client, arguments []string) error {
			ctx, cancel := watchProcess(command.Context(), client, RequestTimeout)
			defer cancel()
			if arguments[0] != "-" {
				return saveBackup(ctx, client, arguments[0])
			}
			if isTerminal(command.OutOrStdout()) {
				return newExitError(ExitUsage, "standard output is a terminal or a device, expected a file or a pipe")
			}
			_, err := downloadBackup(ctx, client, command.OutOrStdout())
			return err
		})
}

// downloadBackup checks the file while it passes it on.
func downloadBackup(ctx context.Context, client *httpapi.Client, output io.Writer) (idCount int, err error) {
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(client.WriteBackup(ctx, writer)) }()
	_, idCount, err = node.CheckBackup(io.TeeReader(reader, output))
	return idCount, err
}

// saveBackup replaces the file at path only with a complete, synced backup.
func saveBackup(ctx context.Context, client *httpapi.Client, path string) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return newExitError(ExitUsage, "%s is not a regular file; use - for standard output", path)
	}
	removeAbandonedBackups(path)
	file, lock, err := createTemporaryBackup(path)
	if err != nil {
		return markInvalidInput(err)
	}
	defer os.Remove(file.Name()) //nolint:errcheck // the rename has removed it, or an error is being returned
	defer lock.Close()
	idCount, err := downloadBackup(ctx, client, file)
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if idCount == 0 && hasBackupWithIDs(path) {
		return newExitError(ExitUsage, "the peer provides no ids, so the backup in %s was kept; restore it, or delete it first", path)
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func getTemporaryPrefix(path string) string { return "." + filepath.Base(path) + "." }

// newFileLock returns a lock that never creates path, since a backup would be replaced with that empty file.
func newFileLock(path string) *flock.Flock { return flock.New(path, flock.SetFlag(os.O_RDWR)) }

// createTemporaryBackup returns a file for path that removeAbandonedBackups keeps until lock is closed.
func createTemporaryBackup(path string) (file *os.File, lock *flock.Flock, err error) {
	for {
		if file, err = os.CreateTemp(filepath.Dir(path), getTemporaryPrefix(path)+"*.tmp"); err != nil {
			return nil, nil, err
		}
		lock = newFileLock(file.Name())
		_ = lock.Lock() // on a file system without locks, removeAbandonedBackups removes nothing
		// Another command may have removed the file before it was locked.
		if _, err := os.Lstat(file.Name()); !errors.Is(err, os.ErrNotExist) {
			return file, lock, nil
		}
		_, _ = file.Close(), lock.Close() // nothing was written
	}
}

// removeAbandonedBackups removes the temporary files for path that no running command has locked.
func removeAbandonedBackups(path string) {
	pattern := regexp.MustCompile("^" + regexp.QuoteMeta(getTemporaryPrefix(path)) + `\d+\.tmp$`)
	entries, _ := os.ReadDir(filepath.Dir(path)) // creating the next file reports any error that matters
	for _, entry := range entries {
		if !pattern.MatchString(entry.Name()) || !entry.Type().IsRegular() {
			continue
		}
		lock := newFileLock(filepath.Join(filepath.Dir(path), entry.Name()))
		if isLocked, _ := lock.TryLock(); isLocked {
			_, _ = os.Remove(lock.Path()), lock.Close() // the next backup tries again
		}
	}
}

func hasBackupWithIDs(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	_, idCount, _ := node.CheckBackup(file) // even a damaged one has more than an empty one
	return idCount > 0
}

// restoreCommand is the flags of provide restore.
type restoreCommand struct {
	program Program
	flags   *directoryFlags
	options node.RestoreOptions
}

func newProvideRestoreCommand(program Program) *cobra.Command {
	r := &restoreCommand{program: program}
	command := &cobra.Command{
		Use:   "restore --data-dir D FILE",
		Short: "Create the catalog of a stopped peer from a backup in FILE, or on standard input if that is -",
		Long: `Create the catalog of a stopped peer from a backup in FILE, or on standard input if that is -.

Ids whose withdrawal has reached their holders stay withdrawn. For an old backup that takes a lookup
of every id: those without a record are left out, and printed one per line.`,
		Args: cobra.ExactArgs(1),
		RunE: r.run,
	}
	r.flags = addDataDirectoryFlag(command).addSourceFlags(command)
	command.Flags().BoolVar(&r.options.KeepsLapsed, "keep-lapsed", false, "restore every id of an old backup, also those that were withdrawn since")
	return command
}

func (r *restoreCommand) run(command *cobra.Command, arguments []string) error {
	// This makes config.toml optional, which a new disk may lack.
	r.flags.networkPath = r.flags.getSources().GetNetworkPath()
	loaded, err := r.flags.loadDirectory(command.ErrOrStderr())
	if err != nil {
		return err
	}
	input := command.InOrStdin()
	if arguments[0] != "-" {
		file, err := os.Open(arguments[0])
		if err != nil {
			return markInvalidInput(err)
		}
		defer file.Close()
		input = file
	}
	// Without a buffer, a failed write ends the restore before it has created the catalog.
	r.options.OnOmit = func(id cid.Cid) error {
		_, err := fmt.Fprintln(command.OutOrStdout(), id)
		return err
	}
	result, err := node.RestoreCatalog(command.Context(), node.Config{
		Network: loaded.network, Settings: loaded.settings, Key: loaded.key, DataDirectory: loaded.path, Software: r.program.Software,
	}, input, r.options)
	switch {
	case errors.Is(err, node.ErrRestoreNeedsUpgrade):
		return newExitError(ExitVersionRefused, "%w; restore with wayfern, after which this software can run the peer, or pass --keep-lapsed to provide withdrawn ids too", err)
	case errors.Is(err, node.ErrRestoreUnchecked):
		return newExitError(ExitUnavailable, "%w; repeat the command, or pass --keep-lapsed to provide withdrawn ids too", err)
	case errors.Is(err, node.ErrAllLapsed):
		return newExitError(ExitUsage, "%w; pass --keep-lapsed to provide them all", err)
	case errors.Is(err, node.ErrRestoreRefused) || errors.Is(err, backup.ErrInvalid):
		return markInvalidInput(err)
	case err != nil:
		return err
	}
	command.PrintErrf("restored %d ids as of %s, and left out %d without a record; start the peer now\n", result.RestoredCount, result.BackupTime.Format(time.RFC3339), result.OmittedCount)
	if !result.HasContentAddress && loaded.settings.KuboAPI == "" {
		command.PrintErrln("warning: the backup has no content address; if the peer had provider_addresses or kubo_api, set that before you start it")
	}
	if _, err := os.Stat(filepath.Join(loaded.path, config.PeerFileName)); err != nil {
		command.PrintErrf("the directory has no %s; copy it there, or run init with the peer's --role, unless the peer starts with --network-file\n", config.PeerFileName)
	}
	return nil
}
