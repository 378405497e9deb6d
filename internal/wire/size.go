package wire

import "math"

const (
	// maxFixedRequestSize is over ten times the size of a request without lists, which
	// leaves room for extensions.
	maxFixedRequestSize = 4 << 10
	// maxCommandSize holds a Change with 256 parameters of the greatest length.
	maxCommandSize = 512 << 10
)

// GetMaxRequestSize returns the most bytes that a server accepts for the type of request,
// which may be a nil pointer. Only the transport limits the types that carry a view or records.
func GetMaxRequestSize(request Message) int {
	switch request.(type) {
	case *Renew, *Leave, *ReportMissingSources, *GetHistory, *GetSeeds, *GetStatus, *GetUpdate, *GetServers, *GetOldPeers, *GetHealth, *Ping:
		return maxFixedRequestSize
	case *Execute:
		return maxCommandSize
	}
	return math.MaxInt
}
