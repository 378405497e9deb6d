package membership

import (
	"time"

	"github.com/wayfern/wayfern/internal/policy"
)

// Timestamps keeps a peer's newest policy timestamp. It verifies one only when the
// peer needs it, so most of those that an idle peer receives cost nothing.
type Timestamps struct {
	directory *Directory
	// trusted is verified or from a grant, and unverified is newer. Both may be nil.
	trusted, unverified *policy.Timestamp
}

// Offer keeps a timestamp from a server if it is the newest so far.
func (t *Timestamps) Offer(timestamp *policy.Timestamp, now time.Time) {
	if t.isUsable(timestamp, now) && timestamp.GetTime() > t.GetNewestTime() {
		t.unverified = timestamp
	}
}

// addGranted adopts a timestamp, which may be nil, that a coordinator has sent in its own session.
func (t *Timestamps) addGranted(timestamp *policy.Timestamp, now time.Time) {
	if t.isUsable(timestamp, now) {
		t.trusted, t.unverified = timestamp, nil
	}
}

// isUsable refuses the timestamp of an unknown policy, which would vouch for a replaced one,
// and one from clocks that are over ε ahead, which would outlast the coordinators' wait.
func (t *Timestamps) isUsable(timestamp *policy.Timestamp, now time.Time) bool {
	return timestamp != nil && timestamp.PolicySequence <= t.directory.policy.Sequence && timestamp.GetTime() <= now.Add(t.directory.network.ClockTolerance).UnixMilli()
}

// GetNewestTime returns the time of the newest timestamp, verified or not, or 0.
func (t *Timestamps) GetNewestTime() int64 { return max(t.trusted.GetTime(), t.unverified.GetTime()) }

// GetTrusted returns the newest timestamp that needs no verification, or nil.
func (t *Timestamps) GetTrusted() *policy.Timestamp { return t.trusted }

// VerifyNewest is GetTrusted after it has verified or discarded the offered timestamp.
func (t *Timestamps) VerifyNewest() *policy.Timestamp {
	if t.unverified != nil && t.unverified.IsAuthentic(t.directory.network.GetHistoryID(), t.directory.network.Coordinators) {
		t.trusted = t.unverified
	}
	t.unverified = nil
	return t.trusted
}
