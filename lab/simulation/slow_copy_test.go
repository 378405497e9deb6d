package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/replication"
	"github.com/wayfern/wayfern/internal/wire"
)

// delayRecords makes each record of a copy or a push take so long that a full page
// outlasts every repeat of its request.
func (n *network) delayRecords() {
	const delayPerRecord = 50 * time.Millisecond
	var recordCount int
	var lastMessage wire.Message
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		switch recordCount, lastMessage = 0, message; message := message.(type) {
		case *wire.ReconcileReply:
			recordCount = len(message.Batch.Entries)
		case *wire.Store:
			recordCount = len(message.Batch.Entries)
		}
	}
	n.Link = func(_, _ identity.Endpoint) (time.Duration, bool) {
		delay := time.Millisecond + time.Duration(recordCount)*delayPerRecord
		_, isPush := lastMessage.(*wire.Store)
		return delay, !isPush || delay < replication.GetTimeout(n.Config.RequestTimeout, recordCount) // a timeout aborts the transfer
	}
}

func TestCatchUpEndsOnALinkThatIsTooSlowForAFullPage(t *testing.T) {
	const recordCount = 700
	n := newNetwork(t, 8, 0)
	n.storeAndExit(oldVersion, recordCount)
	n.delayRecords()
	joiner, startTime := n.AddPeer(config.RoleServer, oldVersion), n.Elapsed()
	if !n.WaitUntil(2*time.Minute, n.IsReady) || joiner.Disk.Stores[oldVersion].GetCount() != recordCount {
		t.Fatalf("the new server has %d of %d entries", joiner.Disk.Stores[oldVersion].GetCount(), recordCount)
	}
	t.Logf("the copy took %v", n.Elapsed()-startTime)
}

func TestHandoffEndsOnALinkThatIsTooSlowForAFullPage(t *testing.T) {
	n := newNetwork(t, 9, 0, func(p *config.Parameters) { p.RepairInterval = 5 * time.Minute })
	n.Run(3 * n.Config.MembershipLease) // the first repair round
	holder := n.getServers()[:1]
	for _, content := range n.newContents(300) {
		n.plant(content, holder)
	}
	n.delayRecords()
	if err := n.leave(holder[0], time.Minute); err != nil {
		t.Fatal(err)
	}
}
