package recovery_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// delayRecords makes each record of a copy or a push take so long that a full page
// outlasts every repeat of its request.
func delayRecords(n *simtest.Network) {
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
		return delay, !isPush || delay < wire.GetTimeout(n.Config.RequestTimeout, recordCount) // a timeout aborts the transfer
	}
}

func TestCatchUpEndsOnALinkThatIsTooSlowForAFullPage(t *testing.T) {
	const recordCount = 700
	n := simtest.NewNetwork(t, 8, 0)
	n.StoreAndExit(simtest.OldVersion, recordCount)
	delayRecords(n)
	joiner, startTime := n.AddPeer(config.RoleServer, simtest.OldVersion), n.Elapsed()
	if !n.WaitUntil(2*time.Minute, n.IsReady) || joiner.Disk.Stores[simtest.OldVersion].GetCount() != recordCount {
		t.Fatalf("the new server has %d of %d entries", joiner.Disk.Stores[simtest.OldVersion].GetCount(), recordCount)
	}
	t.Logf("the copy took %v", n.Elapsed()-startTime)
}

func TestHandoffEndsOnALinkThatIsTooSlowForAFullPage(t *testing.T) {
	n := simtest.NewNetwork(t, 9, 0, func(p *config.Parameters) { p.RepairInterval = 5 * time.Minute })
	n.Run(3 * n.Config.MembershipLease) // the first repair round
	holder := n.GetServers()[:1]
	for _, content := range n.NewContents(300) {
		n.Plant(content, holder)
	}
	delayRecords(n)
	if err := leave(n, holder[0], time.Minute); err != nil {
		t.Fatal(err)
	}
}
