package recovery_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// prepareMissCheck looks content up for 10 leases, and returns the assertion that it was never NOT_FOUND.
func prepareMissCheck(n *simtest.Network, content []byte) func(testing.TB) {
	isMissing := n.WaitUntil(10*n.Config.MembershipLease, func() bool { return n.OldClient.Find(content).Outcome == lookup.NotFound })
	return func(t testing.TB) {
		if isMissing {
			t.Errorf("a record that had 3 holders is NOT_FOUND at %v", n.Elapsed())
		}
	}
}

func TestRecordWithAnInventedDeadlineIsNotMissingInASplit(t *testing.T) {
	n := newCoveredNetwork(t, 24, simtest.DisableTimedRepair)
	content, key := n.NewContents(1)[0], n.NewClient.Key
	holders := n.GetReplicas(simtest.OldVersion, content)[:3]
	lease := &record.Lease{Sequence: 1, Expiry: n.Now().Add(n.Config.RecordLifetime).UnixMilli(), Serials: []record.SerialRange{{First: 1, Last: 1}}}
	lease.Sign(n.Config.ID, key)
	invented := record.NewRecord(simulation.GetScheme(simtest.OldVersion), n.Config.ID, content, record.NewClaim(n.Config.ID, key, 1, content), lease)
	invented.Deadline = n.Config.GetIntentExpiry(n.Now())
	for _, holder := range holders {
		request := &wire.Store{Context: wire.Context{Keyspace: simtest.OldVersion}, Batch: record.NewBatch([]record.Record{invented})}
		if _, err := n.SendRequest(n.NewClient, holder, request); err != nil {
			t.Fatal(err)
		}
	}
	n.ExpectOutcome(n.OldClient, content, lookup.Found)
	n.Partition(holders)
	knownbug.ExpectFailure(t, 409, prepareMissCheck(n, content))
}

func TestFloodOfAnonymousIntentsCostsNoProofOfAbsence(t *testing.T) {
	const maxIntentCount = 8
	n := newCoveredNetwork(t, 20, simtest.DisableTimedRepair)
	n.SetQuota(store.Quota{MaxIntents: maxIntentCount}, n.GetServers()...)
	waitForFilterCoverage(n, time.Minute, n.GetServers()...)
	simtest.Crash(n.GetServers()[:3]...)
	n.Run(3 * n.Config.MembershipLease)
	absent := n.NewContents(1)
	n.ExpectNotFound(absent, n.OldClient)
	for _, content := range n.NewContents(2 * maxIntentCount) {
		for _, server := range n.GetServers() {
			request := &wire.Intent{
				Context: wire.Context{Keyspace: simtest.OldVersion}, Expiry: n.Config.GetIntentExpiry(n.Now()),
				IsAnonymous: true, Fingerprints: []keyfilter.Fingerprint{getFingerprint(content)},
			}
			if _, err := n.SendRequest(n.NewClient, server, request); err != nil {
				t.Fatal(err)
			}
		}
	}
	result := n.OldClient.Find(absent[0])
	knownbug.ExpectFailure(t, 410, func(t testing.TB) { simtest.ExpectOutcomeOrReport(t, result, lookup.NotFound) })
}
