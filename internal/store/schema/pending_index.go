package schema

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/index"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// Building the index reads every row, which takes seconds on a busy machine. A server that is silent for so long
// delays the proofs of absence of its keys. So the reads of a lookup use the rows until the index exists,
// the state and the key filter never need it, and all other calls wait. No entry or lease changes meanwhile.

// indexState is how far the index is built.
type indexState = uint32

const (
	indexPending indexState = iota
	indexBuilt
	indexFailed
)

// indexBuild is the progress of Records.BuildIndex.
type indexBuild struct {
	state atomic.Uint32
	// done is closed when state has left indexPending. err is set before that.
	done chan struct{}
	err  error
}

func (b *indexBuild) isBuilt() bool { return b.state.Load() == indexBuilt }

// wait returns the result of the build.
func (b *indexBuild) wait() error {
	if b.isBuilt() {
		return nil
	}
	<-b.done
	return b.err
}

// BuildIndex must follow OpenUnindexedRecords once. It reads all entries and leases, unless ctx
// ends first. It starts over after an error for which waitForRetry, which may be nil, returns true.
// After any other, every call that reads or writes records fails.
func (r *Records) BuildIndex(ctx context.Context, waitForRetry func(error) bool) error {
	build := &r.indexed.build
	defer close(build.done)
	for {
		switch err := r.indexed.View(func(reader kv.Reader) { buildIndex(ctx, reader, &r.indexed.index) }); {
		case err == nil:
			build.state.Store(indexBuilt)
			return nil
		case waitForRetry == nil || !waitForRetry(err):
			build.err = fmt.Errorf("build the index: %w", err)
			build.state.Store(indexFailed)
			return build.err
		}
		r.indexed.index = index.Index{}
	}
}

// IsIndexPending implements store.Records.
func (r *Records) IsIndexPending() bool { return r.indexed.build.state.Load() == indexPending }

// viewIndex runs read, which may use the index, on a snapshot.
func (d *indexedDatabase) viewIndex(read func(kv.Reader)) error {
	if err := d.build.wait(); err != nil {
		return err
	}
	return d.View(read)
}

// viewWithoutWaiting is view, except that the reader has no index while that is pending.
func (r *Records) viewWithoutWaiting(read func(*leaseReader)) error {
	if !r.IsIndexPending() {
		return r.view(read)
	}
	return r.indexed.View(func(reader kv.Reader) {
		read(&leaseReader{Reader: reader, decoded: &r.decodedLeases, rows: &leaseRowSet{}})
	})
}

// scanRowOffsets is ScanOffsets without the index.
func (l *leaseReader) scanRowOffsets(prefix keyspace.Prefix, cutoff int64, visit func(offset uint64) bool) {
	first, last := record.GetOffset(prefix.First()), record.GetOffset(prefix.Last())
	var previous *uint64
	for key := range l.Scan(entryTable.newKey(encodeKeyPart(first)), kv.GetPrefixEnd(entryTable.newKey(encodeKeyPart(last)))) {
		if !checkKeySize(l.Reader, key, entryKeySize) {
			return
		}
		id := parseEntryKey(key)
		offset := record.GetOffset(id.getPosition())
		if previous != nil && *previous == offset {
			continue
		}
		if cutoff >= 0 {
			if lease := l.findLease(&id); lease == nil || lease.Expiry <= cutoff {
				continue
			}
		}
		if previous = &offset; !visit(offset) {
			return
		}
	}
}
