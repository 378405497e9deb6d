package announce

import (
	"slices"
	"sort"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

// counters are the next serial and lease sequence. They restart from the clock's
// nanoseconds, which they cannot overtake, so a wiped or restored disk reuses
// none; the saved values cover a clock that was set back.
type counters struct{ serial, sequence uint64 }

func (n *counters) Code(c *codec.Codec) {
	c.FormatVersion("provider state", 1)
	codec.Uint(c, &n.serial)
	codec.Uint(c, &n.sequence)
}

func getNanoseconds(now time.Time) uint64 { return uint64(max(now.UnixNano(), 0)) }

// signedLeases is leases with disjoint serials, in ascending order.
type signedLeases []*record.Lease

// find returns the lease that covers the claim, or nil.
func (leases signedLeases) find(id record.ClaimID) *record.Lease {
	index := sort.Search(len(leases), func(i int) bool { return leases[i].Serials[0].First > id.Serial }) - 1
	if index < 0 || !leases[index].Covers(id) {
		return nil
	}
	return leases[index]
}

// editCatalog offloads work after all earlier edits. Only such work may use
// p.counters, change the catalog, or sign.
func (p *Provider) editCatalog(work func(now time.Time) error, done func(error)) {
	p.edits.add(func(finish func()) {
		var err error
		now := p.Router.Now()
		p.Router.Offload(func() { err = work(now) }, func() {
			finish()
			done(err)
		})
	})
}

func (p *Provider) signLeases(serials []record.SerialRange, now time.Time) (leases signedLeases) {
	for chunk := range slices.Chunk(serials, record.MaxSerialRangeCount) {
		p.counters.sequence = max(p.counters.sequence+1, getNanoseconds(now))
		lease := &record.Lease{
			Sequence:  p.counters.sequence,
			Expiry:    now.Add(p.Router.Network.RecordLifetime).UnixMilli(),
			Serials:   chunk,
			Addresses: p.Addresses,
		}
		lease.Sign(p.Router.Network.ID, p.Key)
		leases = append(leases, lease)
	}
	return leases
}

// addToCatalog returns the item of each of the distinct multihashes, and new
// leases for just those items.
func (p *Provider) addToCatalog(multihashes [][]byte, now time.Time) ([]store.Provided, signedLeases, error) {
	claims, err := p.Catalog.Get(multihashes)
	if err != nil {
		return nil, nil, err
	}
	items, serials := make([]store.Provided, len(multihashes)), make([]uint64, len(multihashes))
	var added []store.Provided
	for i, multihash := range multihashes {
		items[i].Multihash = multihash
		if claims[i] != nil {
			items[i].Claim = *claims[i]
		} else {
			items[i].Claim = record.NewClaim(p.Router.Network.ID, p.Key, p.counters.serial, multihash)
			p.counters.serial++
			added = append(added, items[i])
		}
		serials[i] = items[i].Claim.Serial
	}
	slices.Sort(serials)
	var ranges []record.SerialRange
	for _, serial := range serials {
		ranges = record.AppendSerial(ranges, serial)
	}
	leases := p.signLeases(ranges, now)
	return items, leases, p.Catalog.Add(added, codec.Encode(&p.counters))
}

// taskQueue runs at most limit tasks at a time, in order.
type taskQueue struct {
	limit, runningCount int
	waiting             []func(finish func())
}

// add queues task, which must call finish once, in a later callback.
func (q *taskQueue) add(task func(finish func())) {
	q.waiting = append(q.waiting, task)
	q.advance()
}

func (q *taskQueue) advance() {
	for q.runningCount < q.limit && len(q.waiting) > 0 {
		task := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		q.runningCount++
		task(func() {
			q.runningCount--
			q.advance()
		})
	}
}
