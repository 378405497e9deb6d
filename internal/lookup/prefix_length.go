package lookup

// awaitPrefixLength reads as many of the nearest replicas as the router needs to correct an outdated prefix length, and
// reports whether the others must wait for those. Each reply to a prefix that is too short would take a second
// round trip, or be truncated. That is the first lookup of an occasional client while the stores are filling.
func (s *directSearch) awaitPrefixLength() (isWaiting bool) {
	missingCount := s.router.CountMissingSuggestions(s.scheme.Version())
	if missingCount == 0 || s.hasAskedAll || s.lookup.canSendMultihash() || s.lookup.isStalled() {
		return false
	}
	for _, state := range s.replicas {
		if s.reads.CountRivals(s.router, s.router.Network.RequestTimeout) >= missingCount {
			return true
		}
		if state.readState == readUnsent {
			s.read(state.Endpoint, nil, true)
		}
	}
	return false
}
