package wayfern

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/backup"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/node"
)

// Errors of [RestoreCatalog], which has then changed nothing.
var (
	// ErrInvalidBackup marks a file that is no backup, or is cut off or corrupt.
	ErrInvalidBackup = backup.ErrInvalid
	// ErrRestoreRefused marks a backup of another peer, a data directory that has a
	// catalog, and an old backup of which no id has a record.
	ErrRestoreRefused = node.ErrRestoreRefused
	// ErrRestoreUnchecked means that the lookups for an old backup have failed. The call may be repeated.
	ErrRestoreUnchecked = node.ErrRestoreUnchecked
)

// WriteBackup writes one state of the provided ids and their groups to output, while the
// peer goes on. It returns the number of ids. The backup has no key. Close waits for a write to output.
func (p *Peer) WriteBackup(ctx context.Context, output io.Writer) (int, error) {
	return p.node.WriteBackup(ctx, output)
}

// RestoreOptions controls [RestoreCatalog]. The zero value selects the defaults.
type RestoreOptions struct {
	// KeepLapsed restores every id of an old backup, also those that were withdrawn since.
	KeepLapsed bool
	// OnOmit, if not nil, gets each id that is left out. Its error ends the restore.
	OnOmit func(cid.Cid) error
}

// RestoreResult describes a restored catalog.
type RestoreResult struct {
	BackupTime                  time.Time
	RestoredCount, OmittedCount int
}

// RestoreCatalog gives the peer of c the provided ids of its backup. c needs a DataDirectory
// without a catalog, on which no peer runs. options may be nil. Start the peer right afterwards.
//
// Ids that [Peer.Withdraw] has withdrawn since stay withdrawn. If the backup is older than three
// quarters of the record lifetime, that takes a lookup of each id, and those without a record are left out.
func RestoreCatalog(ctx context.Context, c Config, input io.Reader, options *RestoreOptions) (RestoreResult, error) {
	if options == nil {
		options = &RestoreOptions{}
	}
	if c.DataDirectory == "" {
		return RestoreResult{}, errors.New("wayfern: Config has no DataDirectory")
	}
	// Start would create a key, which no backup can have.
	if _, err := os.Stat(filepath.Join(c.DataDirectory, config.KeyFileName)); err != nil && c.PrivateKey == nil {
		return RestoreResult{}, fmt.Errorf("%w: restore the peer's key first: %w", ErrRestoreRefused, err)
	}
	nodeConfig, err := c.load()
	if err != nil {
		return RestoreResult{}, err
	}
	result, err := node.RestoreCatalog(ctx, nodeConfig, input, node.RestoreOptions{KeepsLapsed: options.KeepLapsed, OnOmit: options.OnOmit})
	return RestoreResult{result.BackupTime, result.RestoredCount, result.OmittedCount}, err
}
