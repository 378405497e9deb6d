package node

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func writeSizedFile(t testing.TB, path string, size int) {
	t.Helper()
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, make([]byte, size), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestDiskUseIsExportedByPart(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "with [brackets]")
	for path, size := range map[string]int{"store/v1/1.sst": 100, "store/v1/MARKER/a": 20, "store/v2/1.sst": 7, "catalog/1.log": 3, "peer.state": 1000} {
		writeSizedFile(t, filepath.Join(directory, path), size)
	}
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(NewDiskCollector(directory))
	families, err := registry.Gather()
	if err != nil || len(families) != 3 {
		t.Fatalf("the metrics are %v with error %v, expected 3 families", families, err)
	}
	if available, capacity := families[0].GetMetric()[0].GetGauge().GetValue(), families[1].GetMetric()[0].GetGauge().GetValue(); available <= 0 || available > capacity {
		t.Errorf("%v of %v bytes are available", available, capacity)
	}
	sizes := map[string]float64{}
	for _, metric := range families[2].GetMetric() {
		sizes[metric.GetLabel()[0].GetValue()] = metric.GetGauge().GetValue()
	}
	if expected := map[string]float64{"store/v1": 120, "store/v2": 7, "catalog": 3}; !maps.Equal(sizes, expected) {
		t.Errorf("the sizes are %v, expected %v", sizes, expected)
	}
}

func BenchmarkMeasureDisk(b *testing.B) {
	for _, fileCount := range []int{10, 5000} {
		b.Run(fmt.Sprint(fileCount), func(b *testing.B) {
			directory := b.TempDir()
			for index := range fileCount {
				writeSizedFile(b, filepath.Join(directory, "store", "v1", fmt.Sprint(index)), 0)
			}
			for b.Loop() {
				measureDisk(directory)
			}
		})
	}
}
