package proof

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
)

// Answer identifies a server's complete read.
type Answer struct {
	// SendTime is the uptime at which its first request was sent.
	SendTime       time.Duration
	PolicySequence uint64
	Keyspace       keyspace.Version
}

// Reader is what a lookup knows apart from the answers.
type Reader interface {
	GetUptime() time.Duration
	GetClockTolerance() time.Duration
	// GetPolicy returns the rules that the lookup follows.
	GetPolicy() *policy.Policy
	// GetPolicySequence returns that of the newest policy that the peer knows.
	GetPolicySequence() uint64
	// HasRecord reports whether the lookup has an unexpired record.
	HasRecord() bool
	// GetLastExpiryAge returns the time since the latest expiry of an authentic record that the lookup has seen.
	GetLastExpiryAge() (age time.Duration, exists bool)
}

// Freshness decides which answers of one lookup still count.
type Freshness struct {
	Reader Reader
	// minSendTime is the earliest that counts while no keyspace is complete.
	minSendTime time.Duration
	// replyTimes has the time of the last reply to a read in each keyspace.
	replyTimes [keyspace.MaxVersion + 1]time.Duration
}

// RecordReply must run for every reply to a read in version.
func (f *Freshness) RecordReply(version keyspace.Version) {
	f.replyTimes[version] = f.Reader.GetUptime()
}

// IsCurrent reports whether a still counts. It must be under the newest
// policy. It must also be younger than the last expiry that was
// seen, because a renewal may have arrived between the answer and that expiry.
func (f *Freshness) IsCurrent(a Answer) bool {
	if a.PolicySequence != f.Reader.GetPolicySequence() {
		return false
	}
	if age, exists := f.Reader.GetLastExpiryAge(); exists && age < f.Reader.GetUptime()-a.SendTime {
		return false
	}
	return f.Reader.HasRecord() || !f.mayPrecedeMove(a)
}

// AreCurrent reports whether IsCurrent holds for all answers.
func (f *Freshness) AreCurrent(answers []Answer) bool {
	return !slices.ContainsFunc(answers, func(a Answer) bool { return !f.IsCurrent(a) })
}

// mayPrecedeMove reports whether a renewal may have moved a record unseen: it arrives in
// a's keyspace after that answered, and expires in another before that answers. Holders
// show the expired record for ε, which bounds the time between the two answers. While only
// the last keyspace is written, nothing arrives in the others.
func (f *Freshness) mayPrecedeMove(a Answer) bool {
	p := f.Reader.GetPolicy()
	switch {
	case p.Complete != 0:
		return false
	case p.Required == keyspace.NewVersions(p.Populated.Max()):
		return slices.Max(f.replyTimes[:a.Keyspace])-a.SendTime > f.Reader.GetClockTolerance()
	}
	return f.Reader.GetUptime()-a.SendTime > f.Reader.GetClockTolerance() || a.SendTime < f.minSendTime
}

// ExpireTogether runs before a retry of a lookup that began at startTime. Once an answer can be ε old it
// voids all, or the retries could refresh the keyspaces alternately and never have both quorums at once.
func (f *Freshness) ExpireTogether(startTime time.Duration) {
	if now := f.Reader.GetUptime(); now-max(f.minSendTime, startTime) >= f.Reader.GetClockTolerance() {
		f.minSendTime = now
	}
}
