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
	p.edits = append(p.edits, func() {
		var err error
		now := p.Router.Now()
		p.Router.Offload(func() { err = work(now) }, func() {
			if p.edits[0], p.edits = nil, p.edits[1:]; len(p.edits) > 0 {
				p.edits[0]()
			}
			done(err)
		})
	})
	if len(p.edits) == 1 {
		p.edits[0]()
	}
}

func (p *Provider) signLeases(serials []record.SerialRange, now time.Time) (leases signedLeases) {
	for _, chunk := range record.SplitSerials(serials) {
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

// leaseItems returns the items of the distinct multihashes, and new leases for
// just those items. It adds the missing ones to the catalog if canAdd, and
// otherwise omits them.
func (p *Provider) leaseItems(multihashes [][]byte, canAdd bool, now time.Time) ([]store.Provided, signedLeases, error) {
	claims, err := p.Catalog.Get(multihashes)
	if err != nil {
		return nil, nil, err
	}
	var items, added []store.Provided
	var serials []uint64
	for i, multihash := range multihashes {
		item := store.Provided{Multihash: multihash}
		switch {
		case claims[i] != nil:
			item.Claim = *claims[i]
		case canAdd:
			item.Claim = record.NewClaim(p.Router.Network.ID, p.Key, p.counters.serial, multihash)
			p.counters.serial++
			added = append(added, item)
		default:
			continue
		}
		items, serials = append(items, item), append(serials, item.Claim.Serial)
	}
	slices.Sort(serials)
	var ranges []record.SerialRange
	for _, serial := range serials {
		ranges = record.AppendSerial(ranges, serial)
	}
	leases := p.signLeases(ranges, now)
	return items, leases, p.Catalog.Add(added, codec.Encode(&p.counters))
}
