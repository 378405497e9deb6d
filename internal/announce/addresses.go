package announce

import (
	"crypto/sha256"
	"encoding/binary"
)

// SetAddresses replaces the binary multiaddrs in the leases that are signed
// after done, and renews the catalog soon so that readers see them.
func (p *Provider) SetAddresses(addresses [][]byte, done func()) {
	p.editCatalog(func(e *edit) error {
		e.addresses, e.shared = addresses, nil
		return nil
	}, func(error) {
		p.addCatalogToBacklog()
		done()
	})
}

func hashAddresses(addresses [][]byte) [8]byte {
	var preimage []byte
	for _, address := range addresses {
		preimage = append(binary.AppendUvarint(preimage, uint64(len(address))), address...)
	}
	hash := sha256.Sum256(preimage)
	return [8]byte(hash[:])
}
