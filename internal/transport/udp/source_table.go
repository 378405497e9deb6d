package udp

import (
	"net/netip"
	"sync"
)

// maxSourceCount bounds each generation of a sourceTable.
const maxSourceCount = 1 << 16

// sourceTable has the local IP address that each recent caller has called, or
// the control messages that select it.
type sourceTable[T comparable] struct {
	mutex             sync.RWMutex
	current, previous map[netip.AddrPort]T
}

func (t *sourceTable[T]) setSource(caller netip.AddrPort, source T) {
	if t.current[caller] == source { // only the reader writes, so it needs no lock to read
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == nil || len(t.current) >= maxSourceCount {
		t.current, t.previous = map[netip.AddrPort]T{}, t.current
	}
	t.current[caller] = source
}

// findSource returns the zero value for an unknown caller, or if t is nil.
func (t *sourceTable[T]) findSource(caller netip.AddrPort) (source T) {
	if t == nil {
		return source
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if source, exists := t.current[caller]; exists {
		return source
	}
	return t.previous[caller]
}
