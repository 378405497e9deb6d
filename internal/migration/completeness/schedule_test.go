package completeness

import (
	"errors"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

var stopGoal = Goal{Purpose: PurposeStop, Deadline: 1}

// 1,800 servers have 256 ranges, here of 512 pages each, as with 67 million records.
func TestLargePassIsOnScheduleAfterOnePageOfEachRangeAndIsPaced(t *testing.T) {
	const rangeCount, pageCount = 256, 512
	f := newFakeHolders(1800, 1<<47)
	r := NewRunner(f, &f.parameters, 1)
	if f.runEpochs(r, startDivisor-1, stopGoal, nil); r.IsOnSchedule() {
		t.Errorf("the pass is on schedule after %d requests for %d ranges", f.requestCount, rangeCount)
	}
	if f.runEpochs(r, 2, stopGoal, nil); !r.IsOnSchedule() || f.requestCount != rangeCount {
		t.Errorf("IsOnSchedule is %t after %d requests, expected true after %d", r.IsOnSchedule(), f.requestCount, rangeCount)
	}
	periodEpochCount := int(r.getMargin() / periodsPerMargin / f.parameters.EpochInterval)
	f.runEpochs(r, periodEpochCount/pageCount*4, stopGoal, nil)
	if expectedCount := 5 * rangeCount; f.requestCount > expectedCount || f.requestCount < expectedCount-rangeCount || !r.IsOnSchedule() {
		t.Errorf("IsOnSchedule is %t after %d requests, expected true after about %d", r.IsOnSchedule(), f.requestCount, expectedCount)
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
