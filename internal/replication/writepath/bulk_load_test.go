package writepath

import "testing"

func TestBulkLoadEndsOnceAfterAQuietIntervalWithPromptReads(t *testing.T) {
	var load bulkLoad
	if load.addEntries(minLoadEntryCount-1, 0) || load.addEntries(1, 2*maxMergeFactor*minLoadEntryCount) || !load.addEntries(1, minLoadEntryCount) {
		t.Error("expected a bulk load only from minLoadEntryCount entries, and only if they are a large part of the store")
	}
	for index, interval := range []struct {
		entryCount             int
		hasLateReads, hasEnded bool
	}{{0, false, false}, {maxQuietEntryCount, false, false}, {0, true, false}, {maxQuietEntryCount - 1, false, true}} {
		load.addEntries(interval.entryCount, 0)
		if hasEnded := load.endInterval(interval.hasLateReads); hasEnded != interval.hasEnded {
			t.Errorf("interval %d has ended the load: %t, expected %t", index, hasEnded, interval.hasEnded)
		}
	}
	if load.addEntries(maxQuietEntryCount, 0) {
		t.Error("the entries of an ended load count for the next")
	}
}
