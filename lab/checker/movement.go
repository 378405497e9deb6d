package checker

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/history"
)

// shareSampleCount is the keys that estimate a server's share of a keyspace.
const shareSampleCount = 1 << 14

// Movement describes the copying of records between servers during a window.
type Movement struct {
	// MovedBytes is the requests and replies of repair, catch-up and handoff.
	MovedBytes int64 `json:"moved_bytes"`
	// StoredBytes is all copies of the preloaded records, and JoinerBytes those that
	// servers must download because they entered a keyspace during the window.
	StoredBytes int64 `json:"stored_bytes"`
	JoinerBytes int64 `json:"joiner_bytes"`
	// MissingSeconds is the longest time that one of the 20 closest servers lacked a
	// tracked record, from a first sample in the window. StillMissingCount is those
	// copies that were also missing in the last sample of the run.
	MissingSeconds    float64 `json:"missing_s"`
	StillMissingCount int     `json:"still_missing"`
}

func (c *checker) measureMovement(w *WindowSummary, events []history.Event) {
	for index, bin := range c.report.Timeline.Bins {
		if w.span.overlaps(newInstant(history.Time(index)*timelineBin + timelineBin/2)) {
			w.MovedBytes += bin.Calls.Sum(wire.PurposeRepair, wire.PurposeCatchUp, wire.PurposeHandoff).GetByteCount()
		}
	}
	for _, startTimes := range c.missingCopies {
		for _, start := range startTimes {
			if w.span.overlaps(newInstant(start)) {
				w.StillMissingCount++
			}
		}
	}
	for i := range events {
		if preload := events[i].Preload; preload != nil {
			c.addPreload(w, history.V1, int64(preload.IDCount)*int64(preload.V1EntrySize))
			c.addPreload(w, history.V2, int64(preload.IDCount)*int64(preload.V2EntrySize))
		}
	}
}

// addPreload counts records of which one copy in keyspace has byteCount bytes.
func (c *checker) addPreload(w *WindowSummary, keyspace history.Version, byteCount int64) {
	w.StoredBytes += byteCount * int64(len(c.peers.findReplicaSet(position{}, keyspace, w.span.start)))
	for _, s := range c.peers.servers {
		var storedVersion history.Version
		for _, run := range c.peers.sessions[s.peer] {
			if run.version >= keyspace && (run.lostDisk || storedVersion < keyspace) && w.span.overlaps(newInstant(run.start)) {
				w.JoinerBytes += int64(float64(byteCount) * c.estimateShare(s.peer, keyspace, run.start))
			}
			storedVersion = run.version
		}
	}
}

// estimateShare returns the share of keys that have server among their 20 closest.
func (c *checker) estimateShare(server history.Peer, keyspace history.Version, at history.Time) float64 {
	count := 0
	for index := range uint32(shareSampleCount) {
		if slices.Contains(c.peers.findReplicaSet(sha256.Sum256(binary.BigEndian.AppendUint32(nil, index)), keyspace, at), server) {
			count++
		}
	}
	return float64(count) / shareSampleCount
}

// trackMissingCopies takes the replicas that lack a stored record in the sample of the instant at.
func (c *checker) trackMissingCopies(state *keyspaceHolders, at history.Time, replicas []history.Peer) {
	previous, current := c.missingCopies[state], map[history.Peer]history.Time{}
	for _, start := range previous {
		for _, w := range c.findWindows(start) {
			w.MissingSeconds = max(w.MissingSeconds, (at - start).Seconds())
		}
	}
	for _, replica := range replicas {
		current[replica] = at
		if start, wasMissing := previous[replica]; wasMissing {
			current[replica] = start
		}
	}
	c.missingCopies[state] = current
}

// movementColumns is the header of the columns that formatMovement fills.
const movementColumns = "moved MB\tof stored\tover joiners' MB\tcopy missing s\tstill missing"

func (m Movement) formatMovement() string {
	share, ratio := "-", "-"
	if m.StoredBytes > 0 {
		share = fmt.Sprintf("%.2f%%", 100*float64(m.MovedBytes)/float64(m.StoredBytes))
	}
	if m.JoinerBytes > 0 {
		ratio = fmt.Sprintf("%.2f x %.0f", float64(m.MovedBytes)/float64(m.JoinerBytes), float64(m.JoinerBytes)/1e6)
	}
	return fmt.Sprintf("%.1f\t%s\t%s\t%.0f\t%d", float64(m.MovedBytes)/1e6, share, ratio, m.MissingSeconds, m.StillMissingCount)
}
