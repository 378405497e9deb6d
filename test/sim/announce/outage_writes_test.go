package announce_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func extendWriteGrace(p *config.Parameters) { p.WriteGrace = 2 * p.RecordLifetime }

func TestMajorityOfReplicasTakesWritesWithoutCoordinators(t *testing.T) {
	for _, crashedCount := range []int{6, 9} {
		t.Run(fmt.Sprintf("%d crashed", crashedCount), func(t *testing.T) {
			n := simtest.NewNetwork(t, 20, 0)
			n.Run(2 * n.Config.MembershipLease)
			content := n.NewContents(1)[0]
			simtest.Crash(n.GetServers()[:crashedCount]...)
			simtest.Crash(n.Coordinators...)
			n.Run(n.Config.MembershipLease)
			if _, err := n.OldClient.Provide(content); err != nil {
				t.Fatal(err)
			}
			if count := len(n.GetHolders(simtest.OldVersion, content)); count < 3 {
				t.Errorf("the record has %d holders, expected at least 3", count)
			}
		})
	}
}

// expectFoundConcurrently is ExpectFound within two request timeouts. Without a majority of the replicas each lookup
// waits for more than one, so a series would outlast the records that nobody renews.
func expectFoundConcurrently(n *simtest.Network, contents [][]byte, provider *simulation.Node) {
	n.T.Helper()
	var results []lookup.Result
	for _, reader := range []*simulation.Node{n.OldClient, n.NewClient} {
		for _, content := range contents {
			reader.Peer.Find(content, lookup.Options{}, func(result lookup.Result) { results = append(results, result) })
		}
	}
	if n.Run(2 * n.Config.RequestTimeout); len(results) != 2*len(contents) {
		n.T.Fatalf("%d lookups have ended, expected %d", len(results), 2*len(contents))
	}
	for _, result := range results {
		if providers := result.Providers; result.Outcome != lookup.Found || len(providers) != 1 ||
			providers[0].ID != provider.Key.ID() || !bytes.Equal(providers[0].Addresses[0], provider.GetProviderAddress()) {
			n.T.Fatalf("at %v got %+v, expected provider %s", n.Elapsed(), result, provider.Key.ID())
		}
	}
}

func TestRecordsAreRenewedOnEverySurvivorOfAnOutage(t *testing.T) {
	for _, survivorCount := range []int{14, 11, 10, 3, 1} {
		for _, isRestarted := range []bool{false, true} {
			isMinority, checkCount := survivorCount <= 10, 5
			if isMinority && isRestarted || survivorCount < quorum.MinHolderCount {
				checkCount = 1 // it renews nothing, but serves what has not expired
			}
			t.Run(fmt.Sprintf("%d survivors, restarted %t", survivorCount, isRestarted), func(t *testing.T) {
				n := simtest.NewNetwork(t, 20, 20, simtest.ShortenRecordLifetime, func(p *config.Parameters) {
					if isMinority { // it renews only within the grace, and the checks take 3 lifetimes with their lookups
						p.WriteGrace = 4 * p.RecordLifetime
					}
				})
				n.Run(2 * n.Config.MembershipLease)
				contents := map[*simulation.Node][][]byte{n.OldClient: n.Store(n.OldClient, 10), n.NewClient: n.Store(n.NewClient, 40)}
				n.Run(n.Config.RepairInterval)
				simtest.Crash(n.GetServers()[survivorCount:]...)
				simtest.Crash(n.Coordinators...)
				survivors := n.GetServers()
				if isRestarted {
					simtest.Crash(survivors...)
					simtest.Start(survivors...)
				}
				for range checkCount {
					n.Run(n.Config.RecordLifetime / 2)
					for provider, provided := range contents {
						for _, content := range provided {
							if count := len(n.GetHolders(simtest.OldVersion, content)); count != survivorCount {
								t.Fatalf("a record of %s has %d holders at %v, expected %d", provider.Name, count, n.Elapsed(), survivorCount)
							}
						}
						expectFoundConcurrently(n, provided[:2], provider)
					}
				}
				if survivorCount < quorum.MinHolderCount {
					n.Run(n.Config.RecordLifetime)
					n.ExpectOutcome(n.NewClient, contents[n.NewClient][0], lookup.Unavailable)
				}
			})
		}
	}
}

func TestMinorityOfReplicasRenewsNothingAfterTheWriteGraceOrARestart(t *testing.T) {
	for name, isRestarted := range map[string]bool{"after the write grace": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 20, 0, simtest.ShortenRecordLifetime)
			n.Run(2 * n.Config.MembershipLease)
			content, servers := n.Store(n.OldClient, 1)[0], n.GetServers()
			simtest.Crash(servers[10:]...)
			simtest.Crash(n.Coordinators...)
			if isRestarted {
				simtest.Crash(servers[:10]...)
				simtest.Start(servers[:10]...)
			} else {
				n.Run(n.Config.MembershipLease + n.Config.WriteGrace)
			}
			n.Run(n.Config.RecordLifetime + 2*n.Config.ClockTolerance)
			n.ExpectOutcome(n.OldClient, content, lookup.Unavailable)
			simtest.Start(servers[10])
			n.Run(n.Config.ReannounceInterval)
			n.ExpectFound([][]byte{content}, n.OldClient, n.OldClient)
		})
	}
}

// Fewer than 3 lost servers start no hold, so a reader on the other side would miss what they had renewed.
func TestTwoCutOffReplicasRenewNothingThatOthersDeny(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0, simtest.ShortenRecordLifetime, extendWriteGrace)
	content, provider := n.Store(n.OldClient, 1)[0], n.OldClient
	n.Partition(append(n.GetReplicas(simtest.OldVersion, content)[:2], provider))
	n.Run(2 * n.Config.RecordLifetime)
	n.ExpectOutcome(n.NewClient, content, lookup.NotFound)
	n.ExpectOutcome(provider, content, lookup.Unavailable)
	n.Heal()
	n.Run(n.Config.RecordLifetime)
	n.ExpectFound([][]byte{content}, provider)
}

// A repeated announce, like the retry of a few ids, renews with a Store instead of an Extend.
func TestMinorityOfReplicasRenewsRecordsOfAStoreAndTakesNoNewOne(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.DisableTimedRepair)
	n.Run(2 * n.Config.MembershipLease)
	stored, added := n.Store(n.OldClient, 1)[0], n.NewContents(1)[0]
	simtest.Crash(n.GetServers()[5:]...)
	simtest.Crash(n.Coordinators...)
	n.Run(n.Config.RecordLifetime / 20)
	minExpiry := n.Now().Add(n.Config.RecordLifetime).UnixMilli()
	if _, err := n.OldClient.Provide(stored, added); err != nil {
		t.Fatal(err)
	}
	for _, server := range n.GetServers() {
		if records := server.GetRecords(simtest.OldVersion, stored); len(records) != 1 || records[0].Lease.Expiry < minExpiry {
			t.Errorf("%s has %+v, expected one record with an expiry of at least %d", server.Name, records, minExpiry)
		}
	}
	if count := len(n.GetHolders(simtest.OldVersion, added)); count > 0 {
		t.Errorf("the new record has %d holders, expected 0", count)
	}
}

// The server that is cut off last cannot tell the split from an outage, and repair would copy its renewals to the others.
func TestRenewalOnServersThatAreCutOffOneByOneIsNotReportedMissing(t *testing.T) {
	t.Parallel()
	t.Run("after the write grace", func(t *testing.T) {
		prepareStaggeredRenewal(simtest.NewNetwork(t, 24, 0, simtest.ShortenRecordLifetime))(t)
	})
	t.Run("within the write grace", func(t *testing.T) {
		prepareStaggeredRenewal(simtest.NewNetwork(t, 24, 0, simtest.ShortenRecordLifetime, extendWriteGrace))(t)
	})
}

// prepareStaggeredRenewal cuts off 3 holders one by one, the last with the provider, and returns the check of a lookup.
func prepareStaggeredRenewal(n *simtest.Network) func(testing.TB) {
	content, provider := n.Store(n.OldClient, 1)[0], n.OldClient
	servers := n.GetReplicas(simtest.OldVersion, content)[:3]
	for index := range 2 {
		n.Partition(servers[:index+1])
		n.Run(5 * n.Config.MembershipLease)
	}
	n.Partition(append(servers, provider))
	n.Run(2 * n.Config.RecordLifetime)
	holderCount, result := len(n.GetHolders(simtest.OldVersion, content)), n.NewClient.Find(content)
	return func(t testing.TB) {
		if holderCount >= 3 && result.Outcome == lookup.NotFound {
			t.Errorf("the record has %d holders and is %s", holderCount, result.Outcome)
		}
	}
}
