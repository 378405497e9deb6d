package cdf

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/lab/compare"
)

// percentiles are those of calls of which a quarter failed.
var percentiles = slices.Repeat([]int{40}, 75)

func TestFailedCallsKeepTheCurveBelowOne(t *testing.T) {
	if points := listPoints(percentiles); len(points) != 75 || points[74].X != 40 || points[74].Y != 0.75 {
		t.Errorf("got %v, expected 75 points that end at 40 ms and 0.75", points)
	}
}

func TestImageHasOnlyTheSystemsThatRan(t *testing.T) {
	path := filepath.Join(t.TempDir(), "latency.svg")
	if err := WriteFile(path, &compare.TimedReport{Rows: []compare.Row{{Name: "clients/not_found", Wayfern: compare.Latency{Percentiles: percentiles}}}}); err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(path)
	if image := string(data); err != nil || !strings.Contains(image, "Not found") || !strings.Contains(image, "Wayfern") || strings.Contains(image, "kad-dht") {
		t.Errorf("got the error %v and the image %s, expected one panel with Wayfern alone", err, data)
	}
}
