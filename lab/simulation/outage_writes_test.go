package simulation_test

import (
	"fmt"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
)

func shortenRecordLifetime(p *config.Parameters) {
	p.RecordLifetime, p.ReannounceInterval = p.RecordLifetime/10, p.ReannounceInterval/10
}

func extendWriteGrace(p *config.Parameters) { p.WriteGrace = 2 * p.RecordLifetime }

func TestMajorityOfReplicasTakesWritesWithoutCoordinators(t *testing.T) {
	for _, crashedCount := range []int{6, 9} {
		t.Run(fmt.Sprintf("%d crashed", crashedCount), func(t *testing.T) {
			n := newNetwork(t, 20, 0)
			n.Run(2 * n.Config.MembershipLease)
			content := n.newContents(1)[0]
			crash(n.getServers()[:crashedCount]...)
			crash(n.Coordinators...)
			n.Run(n.Config.MembershipLease)
			if _, err := n.oldClient.Provide(content); err != nil {
				t.Fatal(err)
			}
			if count := len(n.GetHolders(oldVersion, content)); count < 3 {
				t.Errorf("the record has %d holders, expected at least 3", count)
			}
		})
	}
}

func TestRecordsAreRenewedOnEverySurvivorOfAnOutage(t *testing.T) {
	for _, survivorCount := range []int{14, 11, 10, 3, 1} {
		for _, isRestarted := range []bool{false, true} {
			isMinority, checkCount := survivorCount <= 10, 4
			if isMinority && isRestarted {
				checkCount = 1 // it renews nothing, but serves what has not expired
			}
			t.Run(fmt.Sprintf("%d survivors, restarted %t", survivorCount, isRestarted), func(t *testing.T) {
				n := newNetwork(t, 20, 20, shortenRecordLifetime, func(p *config.Parameters) {
					if isMinority {
						extendWriteGrace(p)
					}
				})
				n.Run(2 * n.Config.MembershipLease)
				contents := map[*simulation.Node][][]byte{n.oldClient: n.store(n.oldClient, 10), n.newClient: n.store(n.newClient, 40)}
				n.Run(n.Config.RepairInterval)
				crash(n.getServers()[survivorCount:]...)
				crash(n.Coordinators...)
				survivors := n.getServers()
				if isRestarted {
					crash(survivors...)
					start(survivors...)
				}
				for range checkCount {
					n.Run(n.Config.RecordLifetime / 2)
					for provider, provided := range contents {
						for _, content := range provided {
							if count := len(n.GetHolders(oldVersion, content)); count != survivorCount {
								t.Fatalf("a record of %s has %d holders at %v, expected %d", provider.Name, count, n.Elapsed(), survivorCount)
							}
						}
						n.expectFound(provided[:2], provider)
					}
				}
			})
		}
	}
}

func TestMinorityOfReplicasRenewsNothingAfterTheWriteGraceOrARestart(t *testing.T) {
	for name, isRestarted := range map[string]bool{"after the write grace": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 20, 0, shortenRecordLifetime)
			n.Run(2 * n.Config.MembershipLease)
			content, servers := n.store(n.oldClient, 1)[0], n.getServers()
			crash(servers[10:]...)
			crash(n.Coordinators...)
			if isRestarted {
				crash(servers[:10]...)
				start(servers[:10]...)
			} else {
				n.Run(n.Config.MembershipLease + n.Config.WriteGrace)
			}
			n.Run(n.Config.RecordLifetime + 2*n.Config.ClockTolerance)
			n.expectOutcome(n.oldClient, content, lookup.Unavailable)
			start(servers[10])
			n.Run(n.Config.ReannounceInterval)
			n.expectFound([][]byte{content}, n.oldClient, n.oldClient)
		})
	}
}

// A repeated announce, like the retry of a few ids, renews with a Store instead of an Extend.
func TestMinorityOfReplicasRenewsRecordsOfAStoreAndTakesNoNewOne(t *testing.T) {
	n := newNetwork(t, 20, 0, disableTimedRepair)
	n.Run(2 * n.Config.MembershipLease)
	stored, added := n.store(n.oldClient, 1)[0], n.newContents(1)[0]
	crash(n.getServers()[5:]...)
	crash(n.Coordinators...)
	n.Run(n.Config.RecordLifetime / 20)
	minExpiry := n.Now().Add(n.Config.RecordLifetime).UnixMilli()
	if _, err := n.oldClient.Provide(stored, added); err != nil {
		t.Fatal(err)
	}
	for _, server := range n.getServers() {
		if records := server.GetRecords(oldVersion, stored); len(records) != 1 || records[0].Lease.Expiry < minExpiry {
			t.Errorf("%s has %+v, expected one record with an expiry of at least %d", server.Name, records, minExpiry)
		}
	}
	if count := len(n.GetHolders(oldVersion, added)); count > 0 {
		t.Errorf("the new record has %d holders, expected 0", count)
	}
}

// The server that is cut off last cannot tell the split from an outage, and repair copies its renewals to the others.
func TestRenewalOnServersThatAreCutOffOneByOneIsNotReportedMissing(t *testing.T) {
	t.Parallel()
	t.Run("after the write grace", func(t *testing.T) {
		newNetwork(t, 24, 0, shortenRecordLifetime).prepareStaggeredRenewal()(t)
	})
	t.Run("within the write grace", func(t *testing.T) {
		knownbug.ExpectFailure(t, 3, newNetwork(t, 24, 0, shortenRecordLifetime, extendWriteGrace).prepareStaggeredRenewal())
	})
}

// prepareStaggeredRenewal cuts off 3 holders one by one, the last with the provider, and returns the check of a lookup.
func (n *network) prepareStaggeredRenewal() func(testing.TB) {
	content, provider := n.store(n.oldClient, 1)[0], n.oldClient
	servers := n.getReplicas(oldVersion, content)[:3]
	for index := range 2 {
		n.Partition(servers[:index+1])
		n.Run(5 * n.Config.MembershipLease)
	}
	n.Partition(append(servers, provider))
	n.Run(2 * n.Config.RecordLifetime)
	holderCount, result := len(n.GetHolders(oldVersion, content)), n.newClient.Find(content)
	return func(t testing.TB) {
		if holderCount >= 3 && result.Outcome == lookup.NotFound {
			t.Errorf("the record has %d holders and is %s", holderCount, result.Outcome)
		}
	}
}
