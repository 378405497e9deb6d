package announce

import (
	"crypto/sha256"
	"encoding/binary"
)

// SetAddresses replaces the binary multiaddrs in the leases that are signed
// after done, and renews the catalog soon so that readers see them.
func (p *Provider) SetAddresses(addresses [][]byte, done func()) {
	p.editCatalog(func(e *edit) error {
		e.addresses = addresses
		e.outdateLeases()
		return nil
	}, func(error) {
		p.Addresses = addresses
		p.addCatalogToBacklog()
		done()
	})
}

// hashOrigin identifies the provider and the addresses that readers find in the records.
func (p *Provider) hashOrigin() [8]byte {
	id := p.Key.ID()
	return hashList(append([][]byte{id[:], p.Router.Network.ID[:]}, p.signer.addresses...))
}

// isCurrentOrigin reports whether a saved hash describes this provider. The first
// release hashed only the addresses.
func (p *Provider) isCurrentOrigin(hash [8]byte) bool {
	return hash == p.hashOrigin() || hash == hashList(p.signer.addresses)
}

func hashList(items [][]byte) [8]byte {
	var preimage []byte
	for _, item := range items {
		preimage = append(binary.AppendUvarint(preimage, uint64(len(item))), item...)
	}
	hash := sha256.Sum256(preimage)
	return [8]byte(hash[:])
}
