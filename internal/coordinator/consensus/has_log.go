package consensus

import (
	"go.etcd.io/raft/v3"

	"github.com/wayfern/wayfern/internal/codec"
)

// HasLog reports whether storage has a snapshot or an entry. A node that waits for its first leader saves neither.
func HasLog(storage Storage) (bool, error) {
	records, err := storage.Load()
	for i := 0; err == nil && i < len(records); i++ {
		var r record
		if err = codec.Decode(records[i], &r); err == nil && (!raft.IsEmptySnap(r.snapshot) || len(r.entries) > 0) {
			return true, nil
		}
	}
	return false, err
}
