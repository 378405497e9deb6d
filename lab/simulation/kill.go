package simulation

import (
	"bytes"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store/memory"
)

// volatileWatermark is what a machine's memory knows about a record store.
type volatileWatermark struct {
	records *memory.Records
	// startState is the state that the last process has loaded. The next start finds the store intact once that has saved another.
	startState []byte
}

// Kill is Crash for the process alone. Unless the disk is replaced, the next start finds its stores intact.
func (n *Node) Kill() {
	kept := n.volatileWatermarks
	n.Crash()
	n.volatileWatermarks = kept
}

// consumeVolatileWatermark reports whether the store of version, which a process is opening, is as the last one has left it.
func (n *Node) consumeVolatileWatermark(version keyspace.Version) (isIntact bool) {
	records, previous := n.Disk.Stores[version], n.volatileWatermarks[version]
	state, _ := records.LoadState() // reading memory cannot fail
	n.volatileWatermarks[version] = volatileWatermark{records, state}
	return previous.records == records && !bytes.Equal(previous.startState, state)
}
