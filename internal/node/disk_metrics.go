package node

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
)

// diskUsageLifetime bounds the directory walks that scrapes can cause.
const diskUsageLifetime = 10 * time.Second

var (
	dataBytes      = newDescription("disk_used_bytes", "Size of the files in a part of the data directory, such as store/v1, catalog or raft.", "part")
	availableBytes = newDescription("disk_available_bytes", "Space that the process may still use on the file system of its data directory.")
	capacityBytes  = newDescription("disk_capacity_bytes", "Size of that file system.")
)

// diskMeasurement is one walk of the data directory.
type diskMeasurement struct {
	startTime time.Time
	// finished is closed once metrics is set.
	finished chan struct{}
	metrics  []prometheus.Metric
}

// diskCollector runs at most one measurement at a time.
type diskCollector struct {
	directory string
	mutex     sync.Mutex
	latest    *diskMeasurement
}

// NewDiskCollector exports the space that a data directory uses and has left. A scrape omits it while the disk is stalled.
func NewDiskCollector(directory string) prometheus.Collector {
	return &diskCollector{directory: directory}
}

// Describe implements prometheus.Collector.
func (*diskCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{dataBytes, availableBytes, capacityBytes} {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (c *diskCollector) Collect(metrics chan<- prometheus.Metric) {
	measurement := c.startIfDue()
	select {
	case <-measurement.finished:
		for _, metric := range measurement.metrics {
			metrics <- metric
		}
	case <-time.After(scrapeTimeout):
	}
}

func (c *diskCollector) startIfDue() *diskMeasurement {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.latest != nil {
		select {
		case <-c.latest.finished:
			if time.Since(c.latest.startTime) < diskUsageLifetime {
				return c.latest
			}
		default:
			return c.latest
		}
	}
	started := &diskMeasurement{startTime: time.Now(), finished: make(chan struct{})}
	c.latest = started
	go func() {
		defer close(started.finished)
		started.metrics = measureDisk(c.directory)
	}()
	return started
}

func measureDisk(directory string) (metrics []prometheus.Metric) {
	addGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics = append(metrics, prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...))
	}
	if usage, err := vfs.Default.GetDiskUsage(directory); err == nil {
		addGauge(availableBytes, float64(usage.AvailBytes))
		addGauge(capacityBytes, float64(usage.TotalBytes))
	}
	files := os.DirFS(directory)
	stores, _ := fs.Glob(files, storeName+"/v[0-9]") // the pattern is valid
	for _, part := range append(stores, catalogName, raftName) {
		if _, err := os.Stat(filepath.Join(directory, part)); err == nil {
			addGauge(dataBytes, float64(sumFileSizes(files, part)), part)
		}
	}
	return metrics
}

// sumFileSizes skips the files that a compaction deletes meanwhile.
func sumFileSizes(files fs.FS, root string) (byteCount int64) {
	_ = fs.WalkDir(files, root, func(_ string, entry fs.DirEntry, err error) error { // which returns no error
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				byteCount += info.Size()
			}
		}
		return nil
	})
	return byteCount
}
