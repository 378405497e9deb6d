package worker

import (
	"path/filepath"
	"strings"
	"sync"

	"github.com/wayfern/wayfern/lab/history"
)

// syncCounter counts the syncs of a worker's nodes.
type syncCounter struct {
	mutex  sync.Mutex
	counts history.SyncCounts
}

// addSync counts a sync of path by the node with dataDirectory.
func (c *syncCounter) addSync(dataDirectory, path string) {
	separator := string(filepath.Separator)
	entry, _, _ := strings.Cut(strings.TrimPrefix(path, filepath.Clean(dataDirectory)+separator), separator)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch isLog := filepath.Ext(path) == ".log"; {
	case entry == "store" && isLog:
		c.counts.RecordLog++
	case entry == "store":
		c.counts.RecordFiles++
	case entry == "catalog" && isLog:
		c.counts.CatalogLog++
	case entry == "catalog":
		c.counts.CatalogFiles++
	case entry == "raft":
		c.counts.Raft++
	default:
		c.counts.StateFiles++
	}
}

func (c *syncCounter) getCounts() history.SyncCounts {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.counts
}
