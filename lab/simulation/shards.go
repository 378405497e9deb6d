package simulation

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayfern/wayfern/internal/host/virtual"
)

// shard is a part of a world that has its own event queue and random source.
// Its callbacks touch no other shard, so shards can run in parallel.
type shard struct {
	*virtual.Network
	traffic
	// outbox has the callbacks for other shards from the present window.
	outbox []posting
}

// posting is a callback for another shard.
type posting struct {
	to       *shard
	deadline time.Duration
	callback func()
}

// post runs callback on another shard or on s, after delay or at the end of the
// present window, whichever is later.
func (s *shard) post(to *shard, delay time.Duration, callback func()) {
	if to == s {
		s.AfterFunc(delay, callback)
	} else {
		s.outbox = append(s.outbox, posting{to, s.Elapsed() + delay, callback})
	}
}

// scheduler advances shards in windows no longer than the shortest link delay,
// so nothing that is sent in a window is due in it. The result depends on the
// number of shards, but not on the number of cores.
type scheduler struct {
	// engine runs the engine's callbacks, while all shards wait at its time. If
	// it is the only shard, there are no windows.
	engine *shard
	shards []*shard
	window time.Duration
}

// minWindow bounds the number of windows. It is the least delay between shards.
const minWindow = time.Millisecond

func newScheduler(engine *virtual.Network, shardCount int) *scheduler {
	s := &scheduler{engine: &shard{Network: engine}, window: minWindow}
	if shardCount == 1 {
		s.shards = []*shard{s.engine}
		return s
	}
	for range shardCount {
		s.shards = append(s.shards, &shard{Network: virtual.NewNetwork(engine.Random().Uint64())})
	}
	var tick func()
	tick = func() { s.runOnEngine(s.window, tick) }
	tick()
	return s
}

// runOnEngine may be called only by the engine.
func (s *scheduler) runOnEngine(delay time.Duration, callback func()) {
	s.engine.AfterFunc(delay, func() {
		s.advanceShards()
		callback()
	})
}

// advanceShards brings the shards to the engine's time, which is at most one window ahead.
func (s *scheduler) advanceShards() {
	duration := s.engine.Elapsed() - s.shards[0].Elapsed()
	if duration == 0 {
		return
	}
	s.deliverPostings() // those of the engine's calls
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	failures := make([]error, len(s.shards))
	for range min(runtime.GOMAXPROCS(0), len(s.shards)) {
		workers.Go(func() {
			for index := nextIndex.Add(1) - 1; index < int64(len(s.shards)); index = nextIndex.Add(1) - 1 {
				failures[index] = runRecovering(func() { s.shards[index].Run(duration) })
			}
		})
	}
	workers.Wait()
	for _, failure := range failures {
		if failure != nil {
			panic(failure)
		}
	}
	s.deliverPostings()
}

func (s *scheduler) deliverPostings() {
	for _, from := range s.shards {
		for _, p := range from.outbox {
			if p.to == s.engine {
				s.runOnEngine(0, p.callback)
			} else {
				p.to.AfterFunc(p.deadline-p.to.Elapsed(), p.callback)
			}
		}
		clear(from.outbox)
		from.outbox = from.outbox[:0]
	}
}

// runRecovering returns a panic of function, with its stack, as an error.
func runRecovering(function func()) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	function()
	return nil
}
