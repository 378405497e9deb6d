package keyspace

// ClassifyWord is Classify for the prefix that is the highest length bits of
// word. It spares a tree walk the construction of a Prefix for each node.
func (s Set) ClassifyWord(word uint64, length int) (hasAny, hasAll bool) {
	reference := s.getRoot()
	for n := s.getNode(reference); n.bitIndex < length; n = s.getNode(reference) {
		if reference = n.zero; word<<n.bitIndex>>63 == 1 {
			reference = n.one
		}
	}
	return reference != emptyReference, reference == fullReference
}
