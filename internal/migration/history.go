package migration

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
)

const (
	// recentCount readings must all show a peer before it is retained. Reports
	// differ in age, so one reading can count a client at its old and new servers.
	recentCount = 3
	// maxSnapshotCount bounds the replicated state.
	maxSnapshotCount = 32
	// maxTally keeps an encoded tally within 64 bits.
	maxTally = 1e15
)

// Code implements codec.Value, for a tally of whole peers.
func (t *tally) Code(c *codec.Codec) {
	for _, value := range []*float64{&t.old, &t.new} {
		count := uint64(min(*value, maxTally))
		if codec.Uint(c, &count); c.IsDecoding() {
			*value = float64(count)
		}
	}
}

// merge returns current plus the peers of t that are missing from it. Growth of one
// version explains no loss of the other, since newcomers also arrive during a split.
func (t tally) merge(current tally) tally {
	return tally{old: max(current.old, t.old), new: max(current.new, t.new)}
}

func (t tally) subtract(other tally) tally {
	return tally{old: max(t.old-other.old, 0), new: max(t.new-other.new, 0)}
}

// snapshot is the peers of an earlier reading, less those known to have changed version.
type snapshot struct {
	peers tally
	age   time.Duration
}

// Code implements codec.Value.
func (s *snapshot) Code(c *codec.Codec) {
	s.peers.Code(c)
	codec.Uint(c, &s.age)
}

// peerHistory retains peers that are no longer counted. A client on the far side
// of a split looks exactly like one that went offline, and so does a server if
// too few are cut off for the coordinators to suspect a split.
type peerHistory struct {
	recent []tally
	// snapshots is in descending order of age.
	snapshots []snapshot
}

// Code implements codec.Value.
func (h *peerHistory) Code(c *codec.Codec) {
	codec.Slice(c, &h.recent, recentCount)
	codec.Slice(c, &h.snapshots, maxSnapshotCount)
}

// removePeers forgets peers that are known to have changed version.
func (h *peerHistory) removePeers(peers tally) {
	for i := range h.recent {
		h.recent[i] = h.recent[i].subtract(peers)
	}
	for i := range h.snapshots {
		h.snapshots[i].peers = h.snapshots[i].peers.subtract(peers)
	}
}

// addReading records a valid reading that covers the duration elapsed. Its
// peers are retained for at least the duration retention.
func (h *peerHistory) addReading(peers tally, elapsed, retention time.Duration) {
	h.recent = append(h.recent[max(0, len(h.recent)+1-recentCount):], peers)
	for _, earlier := range h.recent {
		peers = tally{old: min(peers.old, earlier.old), new: min(peers.new, earlier.new)}
	}
	for i := range h.snapshots {
		h.snapshots[i] = snapshot{h.snapshots[i].peers.merge(peers), h.snapshots[i].age + elapsed}
	}
	spacing := retention/(maxSnapshotCount-2) + 1
	h.snapshots = slices.DeleteFunc(h.snapshots, func(s snapshot) bool { return s.age > retention+spacing })
	if count := len(h.snapshots); count == 0 || count < maxSnapshotCount && h.snapshots[count-1].age >= spacing {
		h.snapshots = append(h.snapshots, snapshot{peers: peers})
	}
}

// getShareRange returns the range of the share of current, with and without the
// retained peers that are missing from it.
func (h *peerHistory) getShareRange(current tally) (low, high float64) {
	low, high = current.getShare(), current.getShare()
	for _, s := range h.snapshots {
		share := s.peers.merge(current).getShare()
		low, high = min(low, share), max(high, share)
	}
	return low, high
}
