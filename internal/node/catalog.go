package node

import (
	"fmt"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/store/disk"
)

// openCatalog refuses the catalog of another peer. The catalog has its own owner
// file because it is the one part of a data directory that is restored alone.
func (n *Node) openCatalog(fileSystem vfs.FS, directory string) (*disk.Catalog, error) {
	path, id := filepath.Join(directory, ownerName), n.endpoint.ID.String()
	var isClaimed atomic.Bool
	catalog, err := disk.OpenCatalogOn(fileSystem, directory, func() error {
		previous, err := claimOwnerFile(disk.NewStateFileOn(fileSystem, path), id)
		if isClaimed.Store(previous == ""); err == nil && previous != "" && previous != id {
			err = fmt.Errorf("%s belongs to peer %s, not %s; restore that peer's %s, or delete %s to announce every CID under the new id",
				directory, previous, id, config.KeyFileName, path)
		}
		return err
	})
	if err == nil && isClaimed.Load() && catalog.GetCount() > 0 {
		n.logger.Warn("the catalog did not name its provider; its CIDs are announced under this peer's id", "peer_id", id, "provided_count", catalog.GetCount())
	}
	if err == nil && catalog.Damage != nil {
		n.logger.Warn("kept the readable CIDs of a damaged catalog; check `wayfern provide list`", "provided_count", catalog.GetCount(), "error", catalog.Damage)
	}
	if err == nil && catalog.Damage == nil {
		if isRestored, _ := catalog.IsRestored(); isRestored { // the provider reports a failed read
			n.logger.Warn("the catalog was copied or restored from a backup, and may have CIDs that were withdrawn since", "provided_count", catalog.GetCount())
		}
	}
	return catalog, err
}
