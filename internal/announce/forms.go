package announce

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

// These functions are all that differs between a keyspace whose scheme the peer
// has and one for which it has a converter.

func (p *Provider) getScheme(version keyspace.Version) record.Scheme {
	return p.Schemes[version-keyspace.BaseVersion]
}

// locateItem may run outside the host's callbacks.
func (p *Provider) locateItem(version keyspace.Version, item store.Provided) keyspace.Position {
	if version > p.getVersion() {
		return item.Conversion.Position
	}
	return p.getScheme(version).Locate(item.Multihash)
}

// newEntry may run outside the host's callbacks.
func (p *Provider) newEntry(version keyspace.Version, item store.Provided, claim record.Claim) record.Entry {
	if version > p.getVersion() {
		entry := item.Conversion.NewEntry(claim)
		if len(entry.Tag) > 0 { // a saved tag may be of another peer id or network
			tag := claim.ComputeTag(p.Router.Network.ID, item.Multihash)
			entry.Tag = tag[:]
		}
		return entry
	}
	return p.getScheme(version).NewEntry(p.Router.Network.ID, item.Multihash, claim)
}

// scanIndex is Catalog.Scan in the order of version. It blocks.
func (p *Provider) scanIndex(version keyspace.Version, start uint64, visit func(offset uint64, item store.Provided) bool) error {
	if version > p.getVersion() {
		return p.Catalog.ScanConverted(version, start, visit)
	}
	return p.Catalog.Scan(p.getScheme(version), start, visit)
}

// readIndex offloads read once the order of version has every item that was added
// before the call. Then it runs done.
func (p *Provider) readIndex(version keyspace.Version, read func() error, done func(error)) {
	c := p.getConverter(version)
	offload := func(isCurrent bool, err error) {
		p.offloadCatalog(func() {
			if c == nil {
				isCurrent, err = p.Catalog.UpdateIndex(p.getScheme(version))
			}
			if isCurrent && err == nil {
				err = read()
			}
		}, func() {
			if isCurrent || err != nil {
				done(err)
			} else {
				p.readIndex(version, read, done)
			}
		})
	}
	if c != nil {
		c.updateIndex(conversionChunkSize, offload)
	} else {
		offload(false, nil)
	}
}
