package announce

import "time"

// SetAddresses replaces the binary multiaddrs in the leases that are signed
// after done, and renews the catalog soon so that readers see them.
func (p *Provider) SetAddresses(addresses [][]byte, done func()) {
	p.editCatalog(func(time.Time) error {
		p.Addresses = addresses
		return nil
	}, func(error) {
		if p.Catalog.GetCount() > 0 {
			p.scheduleRenewal(false, 0)
		}
		done()
	})
}
