package routing

import "github.com/wayfern/wayfern/internal/keyspace"

// maxPrefixDeficit is the bits by which a prefix may be too short for a reply that still needs no second round trip.
const maxPrefixDeficit = 1

// CountMissingSuggestions returns how many more servers must repeat the latest suggestion before the prefixes of
// queries are about as long. It is 0 unless the keyspace has grown fourfold since most samples, or that server is faulty.
func (r *Router) CountMissingSuggestions(version keyspace.Version) int {
	suggestions := r.getSpace(version).suggestions
	if len(suggestions) == 0 {
		return 0
	}
	return suggestions.CountMissing(suggestions.GetLatest() - maxPrefixDeficit)
}
