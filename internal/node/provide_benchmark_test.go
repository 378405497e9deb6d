package node_test

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/eventloop"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	software "github.com/wayfern/wayfern/internal/software/v2"
	"github.com/wayfern/wayfern/internal/wire"
)

var idCount = flag.Int("ids", 1_000_000, "content ids in BenchmarkProvideStream")

// sinkHost grants every Reserve and acknowledges every Intent and Store, instead of sending them.
type sinkHost struct {
	*eventloop.Loop
	copyCount int
}

func (h *sinkHost) Call(to identity.Endpoint, request wire.Message, options host.CallOptions, done func(wire.Message, error)) (cancel func()) {
	if reserve, isReserve := request.(*wire.Reserve); isReserve {
		return h.AfterFunc(0, func() { done(&wire.ReserveReply{Context: reserve.Context}, nil) })
	}
	if intent, isIntent := request.(*wire.Intent); isIntent {
		return h.AfterFunc(0, func() {
			done(&wire.IntentReply{Context: intent.Context, Receipt: wire.Receipt{IsAcknowledged: true, IsSettled: true}}, nil)
		})
	}
	store, isStore := request.(*wire.Store)
	if !isStore {
		return h.Loop.Call(to, request, options, done)
	}
	h.copyCount += len(store.Batch.Entries)
	return h.AfterFunc(0, func() {
		done(&wire.StoreReply{Context: store.Context, Receipt: wire.Receipt{IsAcknowledged: true, IsSettled: true}}, nil)
	})
}

func getDirectorySize(directory string) (size int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error { // compactions remove files meanwhile
		if err == nil {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}

// BenchmarkProvideStream measures the provider alone: catalog, signatures and
// batches for both keyspaces. Its peak memory includes 8 idle servers.
func BenchmarkProvideStream(b *testing.B) {
	network := *nodetest.StartForTest(b).Config
	network.RecordLifetime, network.ReannounceInterval = 48*time.Hour, 22*time.Hour // no renewal during the run
	for b.Loop() {
		sink, directory := &sinkHost{}, b.TempDir()
		provider, err := node.Start(node.Config{
			Network: &network, Settings: nodetest.NewSettings(config.RoleClient), Key: identity.GenerateKey(), DataDirectory: directory, Software: software.NewSoftware(),
			Hooks: node.Hooks{WrapHost: func(loop *eventloop.Loop) host.Host { sink.Loop = loop; return sink }},
		})
		if err != nil {
			b.Fatal(err)
		}
		startTime := time.Now()
		var addDuration time.Duration
		progress, err := provider.ProvideStream(b.Context(), func(yield func([]byte, error) bool) {
			for index := range uint64(*idCount) {
				hash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, index))
				if !yield(append([]byte{0x12, 0x20}, hash[:]...), nil) {
					return
				}
			}
			addDuration = time.Since(startTime)
		}, 0, func(announce.Progress) {})
		duration := time.Since(startTime)
		var usage syscall.Rusage
		if closeErr := provider.Close(); err != nil || closeErr != nil || progress.StoredCount != *idCount || syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
			b.Fatalf("stored %d of %d ids, with errors %v and %v", progress.StoredCount, *idCount, err, closeErr)
		}
		count := float64(*idCount)
		b.ReportMetric(float64(addDuration.Microseconds())/count, "add-µs/id")
		b.ReportMetric(float64(duration.Microseconds())/count, "µs/id")
		b.ReportMetric(float64(usage.Utime.Nano()+usage.Stime.Nano())/1000/count, "CPU-µs/id")
		b.ReportMetric(float64(sink.copyCount)/count, "copies/id")
		b.ReportMetric(float64(getDirectorySize(directory))/count, "disk-B/id")
		b.ReportMetric(float64(usage.Maxrss)/1024, "peak-RSS-MiB")
	}
}
