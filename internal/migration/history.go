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

// merge returns the larger count of each version. Growth of one version
// explains no loss of the other, since newcomers also arrive during a split.
func (t tally) merge(other tally) tally {
	return tally{old: max(other.old, t.old), new: max(other.new, t.new)}
}

// add returns the sum, in which no count is negative.
func (t tally) add(change tally) tally {
	return tally{old: max(t.old+change.old, 0), new: max(t.new+change.new, 0)}
}

// snapshot is the peers that have been counted since an earlier reading, whose age it has.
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

// addReading records a valid reading that covers the duration elapsed. Its
// peers are retained for at least the duration retention, however that changes.
func (h *peerHistory) addReading(peers tally, elapsed, retention time.Duration) {
	h.recent = append(h.recent[max(0, len(h.recent)+1-recentCount):], peers)
	for _, earlier := range h.recent {
		peers = tally{old: min(peers.old, earlier.old), new: min(peers.new, earlier.new)}
	}
	for i := range h.snapshots {
		h.snapshots[i] = snapshot{h.snapshots[i].peers.merge(peers), h.snapshots[i].age + elapsed}
	}
	// A snapshot is the only one with the readings before its successor.
	for len(h.snapshots) > 1 && h.snapshots[1].age >= retention {
		h.snapshots = h.snapshots[1:]
	}
	spacing := retention/(maxSnapshotCount-2) + 1
	if count := len(h.snapshots); count == 0 || elapsed > 0 && h.snapshots[count-1].age >= spacing {
		if count == maxSnapshotCount { // they were spaced for a shorter retention
			h.removeDensestSnapshot()
		}
		h.snapshots = append(h.snapshots, snapshot{peers: peers})
	}
}

// removeDensestSnapshot removes the one whose neighbors are closest in age. Its predecessor has all its peers.
func (h *peerHistory) removeDensestSnapshot() {
	getSpan := func(index int) time.Duration { return h.snapshots[index-1].age - h.snapshots[index+1].age }
	densest := 1
	for index := 2; index < len(h.snapshots)-1; index++ {
		if getSpan(index) < getSpan(densest) {
			densest = index
		}
	}
	h.snapshots = slices.Delete(h.snapshots, densest, densest+1)
}

// getShareRange returns the share of current if only the missing old peers still run, and if only the missing new ones do.
// isCapped means that the others of a missing peer's subnet may have taken over its weight, so that it adds nothing to the total.
func (h *peerHistory) getShareRange(current tally, isCapped bool) (low, high float64) {
	retained := current
	for _, s := range h.snapshots {
		retained = retained.merge(s.peers)
	}
	lowTally, highTally := tally{old: retained.old, new: current.new}, tally{old: current.old, new: retained.new}
	if isCapped {
		lowTally, highTally = lowTally.add(tally{new: current.old - retained.old}), highTally.add(tally{old: current.new - retained.new})
	}
	return lowTally.getShare(), highTally.getShare()
}
