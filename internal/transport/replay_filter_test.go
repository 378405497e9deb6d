package transport

import (
	"encoding/binary"
	"testing"
)

func newNumberedID(number int) (id sessionID) {
	binary.BigEndian.PutUint64(id[:], uint64(number))
	return id
}

func TestReplayFilterForgetsNothingInBoundedMemory(t *testing.T) {
	const designCount, probeCount, maxByteCount = 1_400_000, 100_000, 5_600_000
	var filter replayFilter
	for number := range 2 * designCount {
		if filter.add(newNumberedID(number)); number != designCount {
			continue
		}
		falseCount := 0
		for probe := range probeCount {
			if filter.contains(newNumberedID(-1 - probe)) {
				falseCount++
			}
		}
		if falseCount > probeCount/200 {
			t.Errorf("%d of %d new sessions count as replays, expected at most 0.5%%", falseCount, probeCount)
		}
	}
	for number := range 2 * designCount {
		if !filter.contains(newNumberedID(number)) {
			t.Fatalf("the filter lacks entry %d", number)
		}
	}
	byteCount := 0
	for _, words := range filter.levels {
		byteCount += 8 * len(words)
	}
	if byteCount > maxByteCount {
		t.Errorf("the filter has %d bytes, expected at most %d", byteCount, maxByteCount)
	}
}
