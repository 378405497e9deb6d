package completeness

import (
	"errors"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

var stopGoal = Goal{Purpose: PurposeStop, Deadline: 1}

// 1,800 servers have 256 ranges, here of 512 pages each, as with 67 million records.
func TestLargePassIsOnScheduleAfterOnePageOfEachRangeAndIsPaced(t *testing.T) {
	const rangeCount, pageCount = 256, 512
	f := newFakeHolders(1800, 1<<47)
	r := NewRunner(f, &f.parameters, 1)
	if f.runEpochs(r, startDivisor*3/4-1, stopGoal, nil); r.IsOnSchedule() {
		t.Errorf("the pass is on schedule after %d requests for %d ranges", f.requestCount, rangeCount)
	}
	if f.runEpochs(r, 1, stopGoal, nil); !r.IsOnSchedule() {
		t.Errorf("the pass is not on schedule after %d requests for %d ranges", f.requestCount, rangeCount)
	}
	pageEpochCount := int(r.getMargin()/periodsPerMargin/f.parameters.EpochInterval) / pageCount
	f.runEpochs(r, pageEpochCount, stopGoal, nil)
	for range 16 {
		const expectedCount = rangeCount / 4
		f.requestCount = 0
		if f.runEpochs(r, pageEpochCount/4, stopGoal, nil); f.requestCount < expectedCount/2 || f.requestCount > expectedCount*3/2 || !r.IsOnSchedule() {
			t.Fatalf("IsOnSchedule is %t after %d requests in a quarter of a page's time, expected true after about %d", r.IsOnSchedule(), f.requestCount, expectedCount)
		}
	}
}

func TestOnlyASampleIsOnScheduleBesideAFewStalledRanges(t *testing.T) {
	for name, test := range map[string]struct {
		pageSpan, stalledSpan uint64
		isOnSchedule          bool
	}{
		"512 pages a range, an eighth stalled": {1 << 47, 1 << 61, true},
		"512 pages a range, half stalled":      {1 << 47, 1 << 63, false},
		"1 page a range, one stalled":          {1 << 56, 1 << 56, false},
	} {
		f := newFakeHolders(1800, test.pageSpan)
		f.editReply = func(scan *wire.Scan, _ *wire.ScanReply) error {
			if record.GetOffset(getPosition(scan.Bounds.Lower)) < test.stalledSpan {
				return errors.New("timeout")
			}
			return nil
		}
		r, isOnSchedule := NewRunner(f, &f.parameters, 1), false
		for range 40 {
			f.runEpochs(r, 1, stopGoal, nil)
			isOnSchedule = isOnSchedule || r.IsOnSchedule()
		}
		if isOnSchedule != test.isOnSchedule {
			t.Errorf("%s: IsOnSchedule was %t within 40 s, expected %t", name, isOnSchedule, test.isOnSchedule)
		}
	}
}

func TestPassIsNotOnScheduleWithOneRangeThatFailsOrIsTooSlow(t *testing.T) {
	for name, edit := range map[string]func(reply *wire.ScanReply, requestCount int) error{
		"a miss": func(reply *wire.ScanReply, _ int) error {
			reply.Misses = []identity.PeerID{{1}}
			return nil
		},
		"no reply": func(*wire.ScanReply, int) error { return errors.New("timeout") },
		"too slow": func(_ *wire.ScanReply, requestCount int) error {
			if requestCount%4 > 0 {
				return errors.New("timeout")
			}
			return nil
		},
	} {
		f, requestCount := newFakeHolders(16, 1<<56), 0
		f.parameters.RecordLifetime, f.parameters.ReannounceInterval = 600*time.Second, 100*time.Second
		f.editReply = func(scan *wire.Scan, reply *wire.ScanReply) error {
			if len(scan.Bounds.Upper) > 0 {
				return nil
			}
			requestCount++
			return edit(reply, requestCount)
		}
		for r := NewRunner(f, &f.parameters, 1); f.now < 250*time.Second; {
			if f.runEpochs(r, 1, stopGoal, nil); r.IsOnSchedule() {
				t.Fatalf("%s: the pass is on schedule at %v: %+v", name, f.now, r.GetStatus())
			}
		}
	}
}

func TestPageOfASilentHolderGoesToAnotherBeforeItsTimeout(t *testing.T) {
	f := newFakeHolders(16, 1<<62)
	var silent identity.Endpoint
	f.isSilent = func(to identity.Endpoint) bool {
		if f.requestCount == 1 {
			silent = to
		}
		return to == silent
	}
	r := NewRunner(f, &f.parameters, 1)
	if f.runEpochs(r, 5, markGoal, nil); !r.HasPassed() || !f.hasScannedAll() {
		t.Errorf("the pass is at %+v after %v, expected its end", r.GetStatus(), f.now)
	}
}
