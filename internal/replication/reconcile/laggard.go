package reconcile

import "errors"

// minLaggardShare is the share of a replica's records beyond which another one that lacks
// them is too slow for the writes. Pushing those, nearly all of which have their quorum
// already, would only slow it further.
const minLaggardShare = 0.02

var errLaggard = errors.New("the server lacks too many records")

// getLaggardShare returns the share of localCount that a laggard lacks, and 0 for any other server.
func getLaggardShare(localCount, remoteCount, toleratedCount int) float64 {
	if missingCount := localCount - remoteCount; missingCount > max(toleratedCount, int(minLaggardShare*float64(localCount))) {
		return float64(missingCount) / float64(localCount)
	}
	return 0
}
