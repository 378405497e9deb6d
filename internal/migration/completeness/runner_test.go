package completeness

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/codec/codectest"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// fakeHolders is a leader's host. Its servers answer each scan in the next epoch, with a page of pageSpan offsets.
type fakeHolders struct {
	host.Host
	random     *rand.Rand
	now        time.Duration
	parameters config.Parameters
	servers    []policy.Server
	pageSpan   uint64
	// editReply, if not nil, may change a reply, or fail its call.
	editReply func(*wire.Scan, *wire.ScanReply) error
	// isSilent, if not nil, selects the requests that never end.
	isSilent     func(identity.Endpoint) bool
	requestCount int
	replies      []func()
	// scanned has the pages that were answered without a miss.
	scanned []record.Range
}

func newFakeHolders(serverCount int, pageSpan uint64) *fakeHolders {
	f := &fakeHolders{random: rand.New(rand.NewPCG(1, 2)), parameters: config.NewProductionParameters(), pageSpan: pageSpan}
	for index := range serverCount {
		server := policy.Server{Listed: keyspace.NewVersions(1, 2)}
		if index%10 < 3 {
			server.Listed = keyspace.NewVersions(1)
		}
		server.Endpoint.ID = identity.PeerID(keyspace.NewRandomPosition(f.random, keyspace.Prefix{}))
		f.servers = append(f.servers, server)
	}
	slices.SortFunc(f.servers, func(a, b policy.Server) int { return a.Endpoint.ID.Position().Compare(b.Endpoint.ID.Position()) })
	return f
}

func (f *fakeHolders) Uptime() time.Duration { return f.now }

func (f *fakeHolders) Random() *rand.Rand { return f.random }

func (f *fakeHolders) Call(to identity.Endpoint, request wire.Message, _ host.CallOptions, done func(wire.Message, error)) func() {
	if f.requestCount++; f.isSilent != nil && f.isSilent(to) {
		return func() {}
	}
	scan, reply := request.(*wire.Scan), &wire.ScanReply{CheckedCount: 1}
	page, first := scan.Bounds, record.GetOffset(getPosition(scan.Bounds.Lower))
	if next := record.GetFirstPosition(first + f.pageSpan); first+f.pageSpan > first && (len(page.Upper) == 0 || record.GetOffset(next) < record.GetOffset(getPosition(page.Upper))) {
		reply.Next, page.Upper = next[:], next[:]
	}
	f.replies = append(f.replies, func() {
		if f.editReply != nil {
			if err := f.editReply(scan, reply); err != nil {
				done(nil, err)
				return
			}
		}
		if len(reply.Misses) == 0 {
			f.scanned = append(f.scanned, page)
		}
		done(reply, nil)
	})
	return func() {}
}

func (f *fakeHolders) runEpochs(r *Runner, count int, goal Goal, checkpoint *Checkpoint) {
	for range count {
		r.Advance(Input{Now: view.Epoch(f.now.Milliseconds()), Goal: goal, Servers: f.servers, Checkpoint: checkpoint})
		replies := f.replies
		f.now, f.replies = f.now+f.parameters.EpochInterval, nil
		for _, deliver := range replies {
			deliver()
		}
	}
}

func (f *fakeHolders) hasScannedAll() bool {
	getOffset := func(bound []byte) uint64 { return record.GetOffset(getPosition(bound)) }
	slices.SortFunc(f.scanned, func(a, b record.Range) int { return bytes.Compare(a.Lower, b.Lower) })
	var end uint64
	for _, page := range f.scanned {
		if getOffset(page.Lower) > end {
			return false
		} else if len(page.Upper) == 0 {
			return true
		}
		end = max(end, getOffset(page.Upper))
	}
	return false
}

var markGoal = Goal{Purpose: PurposeMark, Deadline: 1}

func TestPassCoversEveryKeyThroughFailuresAndLeaderChanges(t *testing.T) {
	for serverCount, pageSpan := range map[int]uint64{8: 1<<57 + 12345, 1000: 1<<53 + 1, 20_000: 1<<51 + 7} {
		f := newFakeHolders(serverCount, pageSpan)
		f.editReply = func(_ *wire.Scan, reply *wire.ScanReply) error {
			switch f.random.IntN(10) {
			case 0:
				return errors.New("timeout")
			case 1:
				reply.Misses = []identity.PeerID{{1}}
			}
			return nil
		}
		var checkpoint *Checkpoint
		for termCount := 1; ; termCount++ {
			r := NewRunner(f, &f.parameters, 1)
			if f.runEpochs(r, 3, markGoal, checkpoint); r.HasPassed() {
				break
			}
			if checkpoint = (&Checkpoint{}); codec.Decode(codec.Encode(r.GetCheckpoint()), checkpoint) != nil || termCount == 50 {
				t.Fatalf("%d servers: the pass is at %+v after %d terms", serverCount, r.GetStatus(), termCount)
			}
		}
		if !f.hasScannedAll() {
			t.Errorf("%d servers: the pass has ended with a gap", serverCount)
		}
	}
}

func TestPassCountsForNoOtherGoal(t *testing.T) {
	for _, other := range []Goal{{Purpose: PurposeStop, Deadline: 1}, {Purpose: PurposeMark, Deadline: 2}} {
		f := newFakeHolders(16, 1<<61)
		first, second := NewRunner(f, &f.parameters, 1), NewRunner(f, &f.parameters, 1)
		if f.runEpochs(first, int(first.getMargin()/f.parameters.EpochInterval), other, nil); !first.HasPassed() {
			t.Fatalf("the pass is at %+v, expected its end", first.GetStatus())
		}
		f.runEpochs(second, 1, markGoal, first.GetCheckpoint())
		if f.runEpochs(first, 1, markGoal, nil); first.HasPassed() || second.HasPassed() {
			t.Errorf("a pass for %+v counts for %+v", other, markGoal)
		}
	}
}

func TestInvalidReplyAdvancesNoRange(t *testing.T) {
	for name, edit := range map[string]func(*wire.Scan, *wire.ScanReply){
		"too many records":     func(_ *wire.Scan, reply *wire.ScanReply) { reply.CheckedCount = wire.MaxScanCount + 1 },
		"too many conversions": func(_ *wire.Scan, reply *wire.ScanReply) { reply.ConvertedCount = 2 },
		"outside the range": func(scan *wire.Scan, reply *wire.ScanReply) {
			if reply.Next = scan.Bounds.Upper; len(reply.Next) == 0 {
				reply.Next = scan.Bounds.Lower
			}
		},
	} {
		f := newFakeHolders(16, 1<<61)
		f.editReply = func(scan *wire.Scan, reply *wire.ScanReply) error { edit(scan, reply); return nil }
		r := NewRunner(f, &f.parameters, 1)
		if f.runEpochs(r, 10, markGoal, nil); r.GetStatus().DoneShare != 0 || r.GetStatus().StalledRangeCount != minRangeCount {
			t.Errorf("%s: the pass is at %+v, expected all ranges to be stalled at their start", name, r.GetStatus())
		}
	}
}

func TestRefreshRepeatsBesideAMissAndAFailingRange(t *testing.T) {
	f := newFakeHolders(16, 1<<61)
	f.parameters.RecordLifetime, f.parameters.ReannounceInterval = 400*time.Second, 100*time.Second
	afterMissCount := 0
	f.editReply = func(scan *wire.Scan, reply *wire.ScanReply) error {
		switch offset := record.GetOffset(getPosition(scan.Bounds.Lower)); {
		case offset == 0:
			reply.Misses = []identity.PeerID{{1}}
		case offset == f.pageSpan:
			afterMissCount++
		case len(scan.Bounds.Upper) == 0:
			return errors.New("timeout")
		}
		return nil
	}
	if f.runEpochs(NewRunner(f, &f.parameters, 1), 375, Goal{Purpose: PurposeRefresh}, nil); afterMissCount != 4 {
		t.Errorf("the page after the miss was scanned %d times in 375 s, expected in the middle of every 100 s", afterMissCount)
	}
}

func FuzzCheckpoint(f *testing.F) { codectest.FuzzRoundTrip(f, newCheckpoint(markGoal, 40, 1000)) }
