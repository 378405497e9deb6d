package reconcile

import "github.com/wayfern/wayfern/internal/wire"

// Traffic is the totals of the repair, catch-up and handoff sessions that a
// server has started. Sums over all servers count each byte once.
type Traffic struct {
	// ByteCount is the encoded requests and replies, without the transport's overhead.
	ByteCount int64
	// RecordCount is the records in them.
	RecordCount int64
}

func (t *Traffic) addMessage(message wire.Message) { t.ByteCount += int64(wire.GetSize(message)) }

// GetTraffic returns the totals since the server started.
func (rc *Reconciler) GetTraffic() Traffic { return rc.traffic }
