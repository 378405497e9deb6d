package cdf

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/compare"
)

var latencies = []time.Duration{20 * time.Millisecond, 40 * time.Millisecond, time.Second, checker.InfiniteLatency}

func TestFailedCallsKeepTheCurveBelowOne(t *testing.T) {
	if points := listPoints(latencies); len(points) != 3 || points[2].X != 1000 || points[2].Y != 0.75 {
		t.Errorf("got %v, expected 3 points that end at 1,000 ms and 0.75", points)
	}
}

func TestImageHasOnlyTheSystemsThatRan(t *testing.T) {
	path := filepath.Join(t.TempDir(), "latency.svg")
	if err := WriteFile(path, &compare.Report{Rows: []compare.Row{{Name: "clients/not_found", Wayfern: compare.Latency{Sorted: latencies}}}}); err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(path)
	if image := string(data); err != nil || !strings.Contains(image, "Not found") || !strings.Contains(image, "Wayfern") || strings.Contains(image, "kad-dht") {
		t.Errorf("got the error %v and the image %s, expected one panel with Wayfern alone", err, data)
	}
}
