package peer

// SetProviderAddresses replaces the binary multiaddrs in this peer's records.
func (p *Peer) SetProviderAddresses(addresses [][]byte, done func()) {
	p.provider.SetAddresses(addresses, done)
}
