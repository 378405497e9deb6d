package reconcile

import (
	"testing"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

func BenchmarkCountFullPage(b *testing.B) {
	reply := &wire.ReconcileReply{}
	for index := range pageSize {
		reply.Batch.Entries = append(reply.Batch.Entries, record.Entry{Key: make([]byte, 34), Claim: record.Claim{ClaimID: record.ClaimID{Serial: uint64(index) << 40}}})
	}
	var traffic Traffic
	for b.Loop() {
		traffic.addMessage(reply)
	}
}
