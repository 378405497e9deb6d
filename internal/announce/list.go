package announce

import (
	"bytes"

	"github.com/wayfern/wayfern/internal/store"
)

// Listing is one part of the catalog.
type Listing struct {
	Multihashes [][]byte
	// Next starts the following part. It is 0 after the last.
	Next uint64
}

// List returns about MaxCallSize provided multihashes. The first part starts at 0.
func (p *Provider) List(start uint64, done func(Listing, error)) {
	var listing Listing
	version := p.getVersion()
	p.readIndex(version, func() error {
		previous := start
		return p.Catalog.Scan(p.getScheme(version), start, func(offset uint64, item store.Provided) bool {
			if len(listing.Multihashes) >= MaxCallSize && offset != previous {
				listing.Next = offset
				return false
			}
			listing.Multihashes, previous = append(listing.Multihashes, bytes.Clone(item.Multihash)), offset
			return true
		})
	}, func(err error) { done(listing, err) })
}

// ListWaiting returns the multihashes of the Provide calls that are still in the queue.
// done runs once those of all other earlier calls are in the catalog, so that List has them.
func (p *Provider) ListWaiting(done func([][]byte, error)) {
	var waiting [][]byte
	for _, c := range p.queue.calls {
		waiting = append(waiting, c.multihashes...)
	}
	p.editCatalog(func(*edit) error { return nil }, func(err error) { done(waiting, err) })
}
