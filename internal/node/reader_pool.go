package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"net/netip"
	"sync"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/eventloop"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/transport/workqueue"
)

const (
	// rateInterval is the period over which the pool measures the lookup rate.
	rateInterval = 100 * time.Millisecond
	// lookupsPerReader is 200 a second, which keep a loop less than a third busy.
	lookupsPerReader = 20
	// maxBundlingUtilization replaces it if each loop then has a bundle load of minBundleLoad. Loops
	// share no socket, so more of them would send more datagrams. See journal/bundles.md.
	maxBundlingUtilization, minBundleLoad = 0.7, 1.1
	// maxDefaultReaderCount bounds the sockets and routing tables of a large machine.
	maxDefaultReaderCount = 32
	// burstPerReader is the pending lookups that call for another loop.
	burstPerReader = 512
	// maxStartWait bounds the time for which a burst waits for added loops.
	maxStartWait = time.Second
	// readerStartTimeout bounds the bootstrap of a reader, and is the pause after a failure.
	readerStartTimeout = 10 * time.Second
)

// MaxPendingLookupCount bounds the lookups of a node that run or wait.
const MaxPendingLookupCount = 1 << 16

var errLookupQueueFull = fmt.Errorf("%w: %d lookups are pending; make fewer at a time", flow.ErrQueueFull, MaxPendingLookupCount)

// reader runs lookups on one event loop.
type reader struct {
	process *process
	// find runs on the loop.
	find func(multihash []byte, options lookup.Options, done func(lookup.Result)) (cancel func())
	// finder is used only on the loop.
	finder *lookup.Finder
}

// readerPool spreads lookups over event loops. A lookup sends 20 to 40 requests,
// so one loop serves about a thousand a second. Under load the pool adds loops
// with their own sockets and routing tables, and keeps them until Close.
type readerPool struct {
	node     *Node
	settings config.Peer
	maxCount int
	seed     maphash.Seed
	// cancel ends the goroutines of starters.
	ctx      context.Context
	cancel   func()
	starters sync.WaitGroup

	mutex sync.Mutex
	// readers begins with that of the node's own loop.
	readers       []*reader
	startingCount int
	// started is closed once startingCount is 0 again.
	started      chan struct{}
	pendingCount int
	// activeCount is the readers that the lookup rate calls for.
	activeCount int
	// intervalCount is the lookups since intervalStart. unreportedCount is those
	// on added loops that the peer has not been told about.
	intervalStart   time.Time
	intervalCount   int
	unreportedCount uint64
	// busyTime is the sum of the loops' at intervalStart.
	busyTime time.Duration
}

func newReaderPool(n *Node, c Config) *readerPool {
	p := &readerPool{node: n, settings: c.Settings, readers: []*reader{{&n.process, n.peer.Find, n.peer.Finder}}, activeCount: 1, seed: maphash.MakeSeed()}
	p.settings.Listen = netip.AddrPortFrom(c.Settings.Listen.Addr(), 0)
	// Each loop needs about one more core for its socket and its callers.
	p.maxCount = cmp.Or(c.MaxReaderCount, min(workqueue.GetCoreCount()/2, maxDefaultReaderCount))
	if c.Conn != nil || c.Hooks.WrapHost != nil {
		p.maxCount = 1 // an added loop would bypass them
	}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

// runLookup counts any wait for added loops toward options.Timeout.
func (p *readerPool) runLookup(ctx context.Context, multihash []byte, options lookup.Options) (lookup.Result, error) {
	started, err := p.addPending()
	if err != nil {
		return lookup.Result{}, err
	}
	defer p.removePending()
	if started != nil {
		timeout, startTime := cmp.Or(options.Timeout, lookup.DefaultTimeout), time.Now()
		select {
		case <-started:
		case <-time.After(min(timeout/8, maxStartWait)):
		case <-ctx.Done():
		}
		options.ShortenTimeout(min(time.Since(startTime).Truncate(rateInterval), timeout/2))
	}
	r := p.selectReader(multihash)
	return await(ctx, r.process, func(done func(lookup.Result, error)) func() {
		return r.find(multihash, options, func(result lookup.Result) { done(result, nil) })
	})
}

// addPending counts a lookup, and adds the loops that the load calls for. started is
// not nil if the lookup is part of a burst that should wait for them.
func (p *readerPool) addPending() (started <-chan struct{}, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pendingCount == MaxPendingLookupCount {
		return nil, errLookupQueueFull
	}
	if elapsed := time.Since(p.intervalStart); elapsed >= rateInterval {
		p.finishInterval(elapsed)
	}
	p.pendingCount++
	p.intervalCount++
	p.activeCount = max(p.activeCount, min(p.pendingCount/burstPerReader+1, p.maxCount))
	p.startReaders(p.activeCount)
	if p.startingCount > 0 && p.pendingCount > burstPerReader*len(p.readers) {
		return p.started, nil
	}
	return nil, nil
}

// startReaders adds loops until there are count. It needs the mutex.
func (p *readerPool) startReaders(count int) {
	for ; len(p.readers)+p.startingCount < count && p.ctx.Err() == nil; p.startingCount++ {
		if p.startingCount == 0 {
			p.started = make(chan struct{})
		}
		p.starters.Go(p.addReader)
	}
}

// awaitReaders returns from 1 to count readers, after at most maxStartWait.
func (p *readerPool) awaitReaders(ctx context.Context, count int) []*reader {
	p.mutex.Lock()
	count = max(min(count, p.maxCount), 1)
	p.startReaders(count)
	started, isComplete := p.started, len(p.readers) >= count
	p.mutex.Unlock()
	if !isComplete {
		select {
		case <-started:
		case <-time.After(maxStartWait):
		case <-ctx.Done():
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.readers[:min(count, len(p.readers))]
}

func (p *readerPool) removePending() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pendingCount--
}

// selectReader returns one of the active readers. Lookups of one multihash get
// the same one, so that they share their requests.
func (p *readerPool) selectReader(multihash []byte) *reader {
	hash := maphash.Bytes(p.seed, multihash)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := hash % uint64(min(p.activeCount, len(p.readers)))
	if index > 0 {
		p.unreportedCount++
	}
	return p.readers[index]
}

// computeReaderCount takes the lookups of one rateInterval, and the sums of the loops' utilizations and bundle loads.
func computeReaderCount(lookupCount int, utilization, bundleLoad float64) int {
	if count := int(utilization/maxBundlingUtilization) + 1; bundleLoad >= minBundleLoad*float64(count) {
		return count
	}
	return lookupCount/lookupsPerReader + 1
}

func (p *readerPool) finishInterval(elapsed time.Duration) {
	previousBusyTime := p.busyTime
	p.busyTime = 0
	for _, r := range p.readers {
		p.busyTime += r.process.loop.GetBusyTime()
	}
	utilization := float64(p.busyTime-previousBusyTime) / float64(elapsed)
	bundleLoad := p.node.loop.GetBundleLoad() * float64(min(p.activeCount, len(p.readers)))
	p.activeCount = max(min(computeReaderCount(p.intervalCount/int(elapsed/rateInterval), utilization, bundleLoad), p.maxCount), 1)
	p.intervalStart, p.intervalCount = time.Now(), 0
	if count := p.unreportedCount; count > 0 {
		p.unreportedCount = 0
		p.node.loop.Post(func() { p.node.peer.CountLookups(count) })
	}
}

func (p *readerPool) addReader() {
	ctx, cancel := context.WithTimeout(p.ctx, readerStartTimeout)
	defer cancel()
	added, err := p.startReader(ctx)
	if err != nil {
		p.node.logger.Debug("cannot add an event loop for lookups", "error", err)
		<-ctx.Done()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		p.readers = append(p.readers, added)
	}
	if p.startingCount--; p.startingCount == 0 {
		close(p.started)
	}
}

// startReader returns a reader whose routing table is bootstrapped.
func (p *readerPool) startReader(ctx context.Context) (*reader, error) {
	n, added, key := p.node, &process{hooks: Hooks{LookupHost: p.node.hooks.LookupHost}}, identity.GenerateKey()
	newFinder, err := evaluate(ctx, &n.process, func() (func(host.Host, *config.Network, identity.PeerID) *lookup.Finder, error) {
		return n.peer.NewFinderFactory(), nil
	})
	if err != nil {
		return nil, err
	}
	if err := added.open(n.network, p.settings, "", eventloop.Config{Key: key, Owner: n.loop, Calls: n.calls, Logger: n.logger}); err != nil {
		return nil, added.abortStart(err, nil)
	}
	finder, err := evaluate(ctx, added, func() (*lookup.Finder, error) { return newFinder(added.host, added.live, key.ID()), nil })
	for isReady := false; err == nil && !isReady; {
		time.Sleep(readyPollInterval)
		isReady, err = evaluate(ctx, added, func() (bool, error) { return finder.Router.IsReady(), nil })
	}
	if err != nil {
		return nil, added.abortStart(err, nil)
	}
	return &reader{added, finder.Find, finder}, nil
}

// getAddedReaders returns the readers other than that of the node's own loop.
func (p *readerPool) getAddedReaders() []*reader {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.readers[1:]
}

// getAddedStatistics returns the traffic of the added loops.
func (p *readerPool) getAddedStatistics() (sum transport.Statistics) {
	for _, added := range p.getAddedReaders() {
		sum = sum.Add(added.process.loop.GetStatistics())
	}
	return sum
}

// Close stops the added loops.
func (p *readerPool) Close() (err error) {
	p.mutex.Lock()
	p.cancel()
	p.mutex.Unlock()
	p.starters.Wait()
	for _, added := range p.getAddedReaders() {
		err = errors.Join(err, added.process.Close())
	}
	return err
}
