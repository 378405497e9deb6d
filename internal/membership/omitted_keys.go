package membership

import "github.com/wayfern/wayfern/internal/keyspace"

// OmitKeys returns the snapshot of a read that is no evidence for keys.
func (s Snapshot) OmitKeys(keys keyspace.Set) Snapshot {
	s.authoritative, s.conditional = s.authoritative.Subtract(keys), s.conditional.Subtract(keys)
	s.coverage = s.coverage.Restrict(keyspace.FullSet().Subtract(keys))
	return s
}
