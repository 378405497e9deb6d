package quorum

import "slices"

// MayBeInListingQuorum reports whether a cut-off server and at least two others can pass a listing check. minViewSizes
// has, for each server of its side, the fewest replicas in any view that has listed it since its last reported
// one; ownMinViewSize is its own element. The check's view is such a view of every server that it counts.
func (r Rules) MayBeInListingQuorum(ownMinViewSize int, minViewSizes []int) bool {
	for index, size := range slices.Sorted(slices.Values(minViewSizes)) {
		if size >= ownMinViewSize && index+1 >= max(r.GetListingQuorum(size), MinHolderCount) {
			return true
		}
	}
	return false
}
