package node

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/backup"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/disk"
	"github.com/wayfern/wayfern/internal/store/schema"
)

const (
	// restoringName is a catalog until its restore is complete.
	restoringName = catalogName + ".restoring"
	// restoreJoinTimeout bounds the wait for the network before an old backup is checked.
	restoreJoinTimeout = 30 * time.Second
)

// Errors of RestoreCatalog, which has then changed nothing.
var (
	// ErrRestoreRefused marks a backup that does not fit the data directory.
	ErrRestoreRefused = errors.New("the backup was not restored")
	// ErrAllLapsed marks an old backup of a peer that has been stopped for a record lifetime.
	ErrAllLapsed = fmt.Errorf("%w: none of its ids has a record any more, so withdrawn ids cannot be told from lapsed ones", ErrRestoreRefused)
	// ErrRestoreUnchecked means that the network could not say which ids of an old backup are withdrawn.
	ErrRestoreUnchecked = errors.New("the backup may be too old to restore without the network")
	// ErrRestoreNeedsUpgrade means that the network refuses the lookups of this software for an old backup.
	ErrRestoreNeedsUpgrade = fmt.Errorf("%w, which refuses the lookups of this software", ErrRestoreUnchecked)
)

// WriteBackup writes one state of the catalog to output, while the node runs. It returns the number of ids.
func (n *Node) WriteBackup(ctx context.Context, output io.Writer) (idCount int, err error) {
	header := backup.Header{Network: n.network.ID, Provider: n.endpoint.ID, Time: time.Now().UnixMilli(), Addresses: n.reportedAddresses.getContentAddresses()}
	if header.RecordLifetime, err = evaluate(ctx, &n.process, func() (time.Duration, error) {
		if n.peer.GetProvider().IsAdoptingWithdrawals() {
			return backup.ExpiredLifetime, nil
		}
		return n.live.RecordLifetime, nil
	}); err != nil {
		return 0, err
	}
	err = n.readCatalog(ctx, func() (err error) {
		idCount, err = backup.Write(checkedWriter{output, func() error { return cmp.Or(ctx.Err(), n.checkOpen()) }}, header, n.catalog)
		return err
	})
	return idCount, err
}

// CheckBackup reads a whole backup, and returns its header and the number of its ids.
func CheckBackup(input io.Reader) (header backup.Header, idCount int, err error) {
	header, err = backup.Read(input, func(_ backup.Header, snapshot *bufio.Reader) (err error) {
		idCount, err = schema.CountSnapshotItems(snapshot)
		return err
	})
	return header, idCount, err
}

// checkedWriter fails with the error of check.
type checkedWriter struct {
	output io.Writer
	check  func() error
}

func (w checkedWriter) Write(data []byte) (int, error) {
	if err := w.check(); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}

// RestoreOptions controls RestoreCatalog.
type RestoreOptions struct {
	// KeepsLapsed skips the check of an old backup, so that ids which were withdrawn since are provided again.
	KeepsLapsed bool
	// OnOmit, which may be nil, gets each id that the check leaves out. Its error ends the restore.
	OnOmit func(cid.Cid) error
}

// RestoreResult describes a restored catalog.
type RestoreResult struct {
	BackupTime    time.Time `json:"backup_time"`
	RestoredCount int       `json:"restored"`
	OmittedCount  int       `json:"omitted"`
	// HasContentAddress reports whether the backup or the settings have an address for the records.
	HasContentAddress bool `json:"has_content_address"`
}

// RestoreCatalog creates the catalog of the stopped peer of c from a backup. It changes nothing unless it succeeds.
//
// The next start adopts the withdrawals that holders have, which they keep for one record lifetime. A backup
// that is older than three quarters of that is checked instead: it loses the ids without a record of the peer.
func RestoreCatalog(ctx context.Context, c Config, input io.Reader, options RestoreOptions) (result RestoreResult, err error) {
	var lock io.Closer
	var catalog *disk.Catalog
	target, staging := filepath.Join(c.DataDirectory, catalogName), filepath.Join(c.DataDirectory, restoringName)
	defer func() {
		if lock != nil {
			err = errors.Join(err, os.RemoveAll(staging), lock.Close())
		}
	}()
	header, err := backup.Read(input, func(header backup.Header, snapshot *bufio.Reader) (err error) {
		// A claim would bind the directory to the wrong key.
		if header.Provider != c.Key.ID() || header.Network != c.Network.ID {
			return fmt.Errorf("%w: it belongs to peer %s of network %s, not to peer %s of network %s", ErrRestoreRefused, header.Provider, header.Network, c.Key.ID(), c.Network.ID)
		}
		if lock, err = claimDirectory(c.DataDirectory, c.Key.ID(), c.Network.ID); err != nil {
			return err
		}
		if catalog, err = createCatalog(staging, target); err != nil {
			return err
		}
		return catalog.LoadSnapshot(snapshot)
	})
	if catalog == nil {
		return result, err
	}
	if result.BackupTime = header.GetTime().UTC(); err == nil && !options.KeepsLapsed && catalog.GetCount() > 0 {
		result.OmittedCount, err = omitLapsed(ctx, c, catalog, header, options.OnOmit)
	}
	if len(c.Settings.ProviderAddresses) > 0 { // a saved copy would outlive a change of the setting
		header.Addresses = nil
	}
	result.HasContentAddress = len(header.Addresses)+len(c.Settings.ProviderAddresses) > 0
	if result.RestoredCount = catalog.GetCount(); err == nil {
		err = cmp.Or(catalog.SetRestored(true), saveRestoredFiles(staging, header))
	}
	if err = errors.Join(err, catalog.Close()); cmp.Or(err, ctx.Err()) != nil {
		return result, cmp.Or(err, ctx.Err())
	}
	return result, disk.ReplaceDirectory(vfs.Default, staging, target)
}

// createCatalog returns an empty catalog in staging, unless target exists.
func createCatalog(staging, target string) (*disk.Catalog, error) {
	if _, err := os.Stat(target); !errors.Is(err, fs.ErrNotExist) {
		return nil, cmp.Or(err, fmt.Errorf("%w: %s exists, and may be newer; move it away first", ErrRestoreRefused, target))
	}
	if err := cmp.Or(os.RemoveAll(staging), os.Mkdir(staging, 0o700)); err != nil {
		return nil, err
	}
	return disk.OpenCatalog(staging)
}

func saveRestoredFiles(directory string, header backup.Header) error {
	_, err := claimOwnerFile(disk.NewStateFile(filepath.Join(directory, ownerName)), header.Provider.String())
	if err == nil && len(header.Addresses) > 0 {
		err = disk.NewStateFile(filepath.Join(directory, addressesName)).SaveState(codec.Encode((*addressList)(&header.Addresses)))
	}
	return err
}

// omitLapsed removes from catalog the ids that have no record of the peer of c, if holders may no longer have their withdrawals.
func omitLapsed(ctx context.Context, c Config, catalog store.Catalog, header backup.Header, onOmit func(cid.Cid) error) (omittedCount int, err error) {
	settings := config.NewPeer(config.RoleClient)
	settings.Listen = netip.AddrPortFrom(c.Settings.Listen.Addr(), 0)
	reader, err := Start(Config{Network: c.Network, Settings: settings, Key: identity.GenerateKey(), Software: c.Software})
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	joinContext, cancel := context.WithTimeout(ctx, restoreJoinTimeout)
	defer cancel()
	joinErr := reader.WaitUntilReady(joinContext)
	isYoung, err := evaluate(ctx, &reader.process, func() (bool, error) {
		maxAge := getWithdrawalLifetime(header, reader.live, joinErr == nil) * 3 / 4
		return maxAge > 0 && time.Since(header.GetTime()) < maxAge, nil
	})
	if err != nil || isYoung {
		return 0, err
	}
	if joinErr != nil {
		return 0, fmt.Errorf("%w: %w", ErrRestoreUnchecked, joinErr)
	}
	lapsed, err := findLapsed(ctx, reader, c, catalog)
	if err != nil {
		return 0, err
	}
	if len(lapsed) == catalog.GetCount() {
		return 0, ErrAllLapsed
	}
	for chunk := range slices.Chunk(lapsed, announce.MaxCallSize) {
		_, err = catalog.Remove(chunk)
		for index := 0; index < len(chunk) && err == nil && onOmit != nil; index++ {
			err = onOmit(cid.NewCidV1(cid.Raw, chunk[index]))
		}
		if err != nil {
			return 0, err
		}
	}
	return len(lapsed), nil
}

// getWithdrawalLifetime returns how long after a backup holders have every later withdrawal, or 0 if that is unknown.
// isCurrent says whether network has the latest revision, instead of the values of its file.
//
// The lifetime at the backup is that bound. A raised one does not extend earlier withdrawals, and after
// a lowered one they last until Network.RetainedExpiry. The provider may have missed a revision, though.
func getWithdrawalLifetime(header backup.Header, network *config.Network, isCurrent bool) time.Duration {
	switch {
	case header.RecordLifetime > 0 && isCurrent:
		return min(header.RecordLifetime, network.RecordLifetime)
	case isCurrent && network.Revision <= 1: // no parameter has ever changed
		return network.RecordLifetime
	}
	return header.RecordLifetime
}

// findLapsed returns the ids of catalog whose complete list of providers lacks the peer of c.
func findLapsed(ctx context.Context, reader *Node, c Config, catalog store.Catalog) (lapsed [][]byte, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	ids := func(yield func(cid.Cid, error) bool) {
		if err := catalog.Scan(c.Software.Schemes[0], 0, func(_ uint64, item store.Provided) bool { return yield(cid.NewCidV1(cid.Raw, item.Multihash), nil) }); err != nil {
			cancel(err)
		}
	}
	err = reader.FindStream(ctx, ids, lookup.Options{Limit: MaxLimit, Timeout: 3 * lookup.DefaultTimeout}, func(result StreamedResult) {
		switch {
		case slices.ContainsFunc(result.Providers, func(provider lookup.Provider) bool { return provider.ID == c.Key.ID() }):
		case result.Outcome == lookup.NotFound || result.Outcome == lookup.Found && !result.IsPartial:
			lapsed = append(lapsed, result.CID.Hash())
		case result.Outcome == lookup.VersionRefused:
			cancel(fmt.Errorf("%w: %s", ErrRestoreNeedsUpgrade, result.Reason))
		case len(result.Providers) < MaxLimit:
			cancel(fmt.Errorf("%w: a lookup gave no complete answer: %s %s", ErrRestoreUnchecked, result.Outcome, result.Reason))
		}
	})
	return lapsed, cmp.Or(context.Cause(ctx), err)
}
