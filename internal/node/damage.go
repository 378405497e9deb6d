package node

import (
	"sync"

	"github.com/wayfern/wayfern/internal/store/disk"
)

// damageSignal reports the first record store that fails with damage.
type damageSignal struct {
	once    sync.Once
	channel chan struct{}
}

// watchDamage returns when records is damaged or the node is closed.
func (n *Node) watchDamage(records *disk.Records) {
	select {
	case <-records.Damaged():
		n.damage.once.Do(func() { close(n.damage.channel) })
	case <-n.loop.Done():
	}
}

// Damaged returns a channel that is closed once a record store has a corrupt table or a bad block.
// The server is then no member of that keyspace. After Close, the next Start repairs the store.
func (n *Node) Damaged() <-chan struct{} { return n.damage.channel }
