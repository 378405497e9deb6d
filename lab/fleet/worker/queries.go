package worker

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/lab/world"
)

const (
	// QueryTimeout counts from the scheduled start of a query.
	QueryTimeout = time.Second
	// readerCount is the identities from which one node sends queries, one at a time each.
	readerCount = 64
)

// QueryLoad is single reads of one server, which start evenly over Duration.
type QueryLoad struct {
	Server   identity.Endpoint
	Contents []world.Content
	// Providers has the only provider of each of Contents, or zero for absent content.
	Providers []identity.PeerID
	Duration  time.Duration
	// IsFirstContact sends each query without a session or a connection.
	IsFirstContact bool
	// IsPlainKey sends the multihash, as kad-dht always does.
	IsPlainKey bool
}

// QueryCounts is the result of a QueryLoad. The other queries got no answer in time.
type QueryCounts struct{ CorrectCount, WrongCount int }

// Reader asks one server for the providers of content.
type Reader func(ctx context.Context, content world.Content) ([]identity.PeerID, error)

// readerKind is the fields of a QueryLoad that its readers depend on.
type readerKind struct{ isFirstContact, isPlainKey bool }

// ReaderPool keeps the readers of a node, and so their sessions, from one load to the next.
type ReaderPool struct{ readers map[readerKind][]Reader }

// Run creates the readers that are missing, and sends load. All loads must name one server.
func (p *ReaderPool) Run(ctx context.Context, load *QueryLoad, newReader func(*QueryLoad) (Reader, error)) (QueryCounts, error) {
	if p.readers == nil {
		p.readers = map[readerKind][]Reader{}
	}
	kind := readerKind{load.IsFirstContact, load.IsPlainKey}
	for len(p.readers[kind]) < readerCount {
		reader, err := newReader(load)
		if err != nil {
			return QueryCounts{}, err
		}
		p.readers[kind] = append(p.readers[kind], reader)
	}
	return load.send(ctx, p.readers[kind]), nil
}

// send is open-loop: the wait for one of readers counts towards QueryTimeout.
func (load *QueryLoad) send(ctx context.Context, readers []Reader) QueryCounts {
	idleReaders := make(chan Reader, len(readers))
	for _, reader := range readers {
		idleReaders <- reader
	}
	var correctCount, wrongCount atomic.Int64
	var group sync.WaitGroup
	startTime := time.Now()
	for index, content := range load.Contents {
		scheduled := startTime.Add(load.Duration * time.Duration(index) / time.Duration(len(load.Contents)))
		time.Sleep(time.Until(scheduled))
		reader := <-idleReaders
		group.Go(func() {
			defer func() { idleReaders <- reader }()
			ctx, cancel := context.WithDeadline(ctx, scheduled.Add(QueryTimeout))
			defer cancel()
			if ctx.Err() != nil {
				return
			}
			var expected []identity.PeerID
			if provider := load.Providers[index]; provider != (identity.PeerID{}) {
				expected = append(expected, provider)
			}
			if providers, err := reader(ctx, content); err == nil && slices.Equal(providers, expected) {
				correctCount.Add(1)
			} else if err == nil {
				wrongCount.Add(1)
			}
		})
	}
	group.Wait()
	return QueryCounts{int(correctCount.Load()), int(wrongCount.Load())}
}

// SetThreadCount fixes GOMAXPROCS.
func (s *Service) SetThreadCount(count int, _ *None) error {
	s.tuneOnce.Do(func() { s.stopTuning = func() {} })
	s.stopTuning()
	runtime.GOMAXPROCS(count)
	return nil
}
