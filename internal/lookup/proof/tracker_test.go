package proof

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	testEpoch      = 20
	testTolerance  = 2 * time.Second
	absenceQuorum  = keyspace.ReplicaCount - quorum.SpareCount
	testFaultCount = 5
)

var v1, v2 = keyspace.NewVersions(1), keyspace.NewVersions(2)

type fakeReader struct {
	uptime    time.Duration
	policy    policy.Policy
	hasRecord bool
	// expiryTime is the uptime of the last expiry, or 0.
	expiryTime time.Duration
}

func (r *fakeReader) GetUptime() time.Duration         { return r.uptime }
func (r *fakeReader) GetClockTolerance() time.Duration { return testTolerance }
func (r *fakeReader) GetPolicy() *policy.Policy        { return &r.policy }
func (r *fakeReader) GetPolicySequence() uint64        { return r.policy.Sequence }
func (r *fakeReader) HasRecord() bool                  { return r.hasRecord }

func (r *fakeReader) GetLastExpiryAge() (time.Duration, bool) {
	return r.uptime - r.expiryTime, r.expiryTime > 0
}

// newTracker returns a tracker of 20 replicas, of which the first answerCount have answered with authority.
func newTracker(answerCount int) (*Tracker, *fakeReader) {
	reader := &fakeReader{policy: *policy.NewGenesis()}
	tracker := &Tracker{Keyspace: keyspace.BaseVersion, Rules: quorum.Rules{FaultCount: testFaultCount}, Freshness: &Freshness{Reader: reader}, NewServer: newServer}
	v := &view.View{ID: view.ID{Epoch: testEpoch}, Members: newMembers(keyspace.Prefix{}, keyspace.ReplicaCount)}
	tracker.SetView(v, v.GetEndpoints())
	for _, server := range tracker.replicas[:answerCount] {
		tracker.AddRead(server, newRead())
	}
	return tracker, reader
}

// newRead returns an authoritative read without a page.
func newRead() Read {
	reply := &wire.QueryReply{Context: wire.Context{Keyspace: keyspace.BaseVersion, ViewEpoch: testEpoch}, Versions: v1, Authoritative: keyspace.FullSet()}
	return Read{QueryReply: reply, IsCountable: true}
}

// newStandingRead returns a read of a server that has covered every key from the epoch first.
func newStandingRead(first view.Epoch, gaps ...wire.Gap) Read {
	read := newRead()
	read.Authoritative = keyspace.Set{}
	read.Standing = &wire.Standing{Incarnation: 1, Conditional: keyspace.FullSet(), Gaps: gaps, Coverage: coverage.Map{}.Add(keyspace.FullSet(), coverage.Interval{First: first, Last: testEpoch})}
	return read
}

func expectLevel(t *testing.T, tracker *Tracker, expected Level, situation string) {
	t.Helper()
	if level := tracker.GetLevel(false); level != expected {
		t.Errorf("%s the level is %d, expected %d", situation, level, expected)
	}
}

func TestAbsenceNeedsAllButTwoReplicas(t *testing.T) {
	tracker, _ := newTracker(absenceQuorum - 1)
	tracker.AddRead(tracker.replicas[0], newRead())
	tracker.AddRead(tracker.getServer(identity.Endpoint{}), newRead())
	expectLevel(t, tracker, None, "after 17 replicas, a repeated read and a server outside the view")
	tracker.AddRead(tracker.replicas[absenceQuorum], newRead())
	expectLevel(t, tracker, Exhaustive, "after 18 replicas")
	if level := tracker.GetLevel(true); level != None {
		t.Errorf("while a page is missing the level is %d, expected None", level)
	}
	tracker.AddUnusableRead(tracker.replicas[0])
	expectLevel(t, tracker, None, "after a counted replica has named an unknown page")
}

func TestInconclusiveReadDoesNotCompleteTheQuorum(t *testing.T) {
	for name, change := range map[string]func(*Read){
		"a truncated reply":  func(r *Read) { r.IsTruncated = true },
		"a further page":     func(r *Read) { r.Page = &record.Page{HasMore: true, Claims: make([]record.Claim, 1)} },
		"an unproven page":   func(r *Read) { r.Previous = &Evidence{} },
		"a refusal":          func(r *Read) { r.IsRefused = true },
		"an unknown policy":  func(r *Read) { r.IsCountable = false },
		"another policy":     func(r *Read) { r.Context.PolicySequence++ },
		"an older view":      func(r *Read) { r.Context.ViewEpoch-- },
		"a newer view":       func(r *Read) { r.Context.ViewEpoch++ },
		"another keyspace":   func(r *Read) { r.Versions = v2 },
		"no authority":       func(r *Read) { r.Authoritative = keyspace.Set{} },
		"an undescribed gap": func(r *Read) { *r = newStandingRead(10) },
	} {
		tracker, _ := newTracker(absenceQuorum - 1)
		read := newRead()
		change(&read)
		tracker.AddRead(tracker.replicas[absenceQuorum], read)
		expectLevel(t, tracker, Adequate, "after a read with "+name)
	}
}

func TestPagedReadCountsFromItsFirstRequest(t *testing.T) {
	tracker, reader := newTracker(absenceQuorum - 1)
	server, first, last := tracker.replicas[absenceQuorum], newRead(), newRead()
	first.Page, first.SendTime = &record.Page{HasMore: true, Claims: make([]record.Claim, 1)}, time.Second
	last.Previous, last.SendTime = new(tracker.AddRead(server, first)), 3*time.Second
	tracker.AddRead(server, last)
	expectLevel(t, tracker, Exhaustive, "after the last page")
	if reader.uptime, reader.expiryTime = 4*time.Second, 2*time.Second; !tracker.HasLapsed(server) {
		t.Error("a read counts although a record expired between its pages")
	}
}

func TestNewViewOrPolicyVoidsTheQuorum(t *testing.T) {
	tracker, reader := newTracker(keyspace.ReplicaCount)
	reader.policy.Sequence++
	expectLevel(t, tracker, Adequate, "under a newer policy")
	tracker, _ = newTracker(keyspace.ReplicaCount)
	tracker.SetView(&view.View{ID: view.ID{Epoch: testEpoch + 1}, Members: tracker.view.Members}, tracker.view.GetEndpoints())
	expectLevel(t, tracker, Adequate, "under a newer view")
}

func TestReplicasWithAGapCountOnceTheirSourcesAreRead(t *testing.T) {
	tracker, _ := newTracker(0)
	sources := newMembers(keyspace.Prefix{}, 2*keyspace.ReplicaCount)[keyspace.ReplicaCount:]
	for _, server := range tracker.replicas {
		tracker.AddRead(server, newStandingRead(10, wire.Gap{Epoch: 9, Others: sources}))
	}
	for _, source := range sources[:testFaultCount+1] {
		expectLevel(t, tracker, Adequate, "before F+1 removed sources are read")
		tracker.AddRead(tracker.getServer(source.Endpoint), newStandingRead(0))
	}
	expectLevel(t, tracker, Exhaustive, "after F+1 removed sources are read")
}

func TestAnswersOfIncompleteKeyspacesMustBeCloseInTime(t *testing.T) {
	reader := &fakeReader{policy: policy.Policy{Required: v1 | v2, Populated: v1 | v2}, uptime: testTolerance}
	freshness, answers := &Freshness{Reader: reader}, make([]Answer, wire.DelegateCount)
	if JudgeBridges(answers, freshness) != Exhaustive || JudgeBridges(answers[1:], freshness) != None {
		t.Errorf("expected %d answers of age ε to be needed and sufficient", wire.DelegateCount)
	}
	if reader.uptime++; JudgeBridges(answers, freshness) != None {
		t.Error("answers older than ε count while both keyspaces are written and neither is complete")
	}
	reader.policy.Required = v2
	if !freshness.IsCurrent(Answer{Keyspace: 2}) {
		t.Error("a v2 answer has lapsed although no v1 reply followed it")
	}
	if freshness.RecordReply(1); freshness.IsCurrent(Answer{Keyspace: 2}) {
		t.Error("a v2 answer counts although a v1 reply followed it by more than ε")
	}
}

func TestAbsenceIncludesTheEarlierRequiredKeyspaces(t *testing.T) {
	both := v1 | v2
	for _, test := range []struct {
		required, complete, exhaustive keyspace.Versions
		isAbsent                       bool
	}{{both, v1, v1, true}, {both, v1, v2, false}, {both, both, v2, false}, {both, both, both, true}, {v2, v2, v2, true}, {v2, 0, v2, false}, {v2, 0, both, true}} {
		p := &policy.Policy{Required: test.required, Complete: test.complete, Populated: both}
		if IsAbsent(p, GetEarlierKeyspaces(p, 2, false), test.exhaustive) != test.isAbsent {
			t.Errorf("IsAbsent is %t for %+v", !test.isAbsent, test)
		}
	}
}
