package migration

import (
	"math"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/view"
)

func TestTimelineIsBoundedAndKeepsItsShape(t *testing.T) {
	const readingCount, readingInterval = 100_000, 60_000
	getShare := func(index int) float64 { return float64(index)/readingCount*0.9 + float64(index%2)*0.01 }
	var history timeline
	for index := range readingCount {
		phase := ServeBoth
		if index >= 70_000 && index < 70_100 {
			phase = PreferNew
		}
		history.addReading(view.Epoch(index*readingInterval), phase, shares{server: getShare(index), client: 1})
	}
	if len(history) != maxPointCount || history[0].epoch != 0 {
		t.Fatalf("the timeline has %d points from epoch %d, expected %d from epoch 0", len(history), history[0].epoch, maxPointCount)
	}
	for i, p := range history[1:] {
		if drift := math.Abs(float64(history[i].serverShare)/shareScale - getShare(int(p.epoch/readingInterval)-1)); drift > 0.04 {
			t.Errorf("before epoch %d the timeline is %.3f from the readings", p.epoch, drift)
		}
	}
	if !slices.ContainsFunc(history, func(p point) bool { return p.phase == PreferNew && p.epoch == 70_000*readingInterval }) {
		t.Error("the timeline lost the start of a short phase")
	}
}
