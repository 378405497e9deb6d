package announce_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// getPeakOverMean divides the binCount bins of 10 s before now.
func getPeakOverMean(n *simtest.Network, traffic *simtest.WriteTraffic, binCount int) float64 {
	bins, total, first := make([]int, binCount), 0, int(n.Elapsed()/time.Second)-10*binCount
	for second := range 10 * binCount {
		bins[second/10] += traffic.ByteCounts[first+second]
		total += traffic.ByteCounts[first+second]
	}
	return float64(slices.Max(bins)*binCount) / float64(total)
}

// deleteEverywhere removes the records of contents from the disks of all servers.
func deleteEverywhere(n *simtest.Network, version keyspace.Version, contents ...[]byte) {
	for _, server := range n.GetServers() {
		for _, content := range contents {
			if err := server.Disk.Stores[version].Delete(keyspace.NewPrefix(simulation.GetScheme(version).Locate(content), keyspace.BitCount).Set()); err != nil {
				n.T.Fatal(err)
			}
		}
	}
}

func TestBulkSendsEachRecordOnceAndCountsEachIDOnce(t *testing.T) {
	const serverCount = 8
	n := simtest.NewNetwork(t, serverCount, 0, simtest.UseProductionLifetime)
	existing, fresh := n.Store(n.OldClient, 100), n.NewContents(announce.MaxCallSize+1)
	traffic := n.ObserveWrites(n.OldClient)
	progress := n.ProvideInBulk(n.OldClient, slices.Concat(existing[:60], fresh, fresh[:5], existing[:2]))
	if expected := len(fresh) + 60; progress.AcceptedCount != expected || progress.StoredCount != expected || progress.DuplicateCount != 7 || progress.UnconfirmedCount != 0 {
		t.Errorf("got %+v, expected %d stored and 7 duplicates", progress, expected)
	}
	if traffic.EntryCount != serverCount*len(fresh) || traffic.ExtendCount != serverCount {
		t.Errorf("the provider sent %d entries and %d renewals, expected %d and %d", traffic.EntryCount, traffic.ExtendCount, serverCount*len(fresh), serverCount)
	}
	n.ExpectFound([][]byte{fresh[0], fresh[len(fresh)-1]}, n.OldClient)
}

func TestBulkReportsUnconfirmedIDsAndRetriesThem(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	n.Partition([]*simulation.Node{n.OldClient})
	contents := n.NewContents(announce.MaxCallSize + 1)
	if progress := n.ProvideInBulk(n.OldClient, contents); progress.StoredCount != 0 || progress.UnconfirmedCount != len(contents) || len(progress.UnconfirmedSample) != announce.MaxSampleCount {
		t.Fatalf("%d ids were stored, %d unconfirmed and %d named", progress.StoredCount, progress.UnconfirmedCount, len(progress.UnconfirmedSample))
	}
	if status := n.OldClient.Peer.GetStatus().Provider; status.UnconfirmedCount != len(contents) {
		t.Errorf("the status is %+v, expected %d unconfirmed", status, len(contents))
	}
	n.Heal()
	if !n.WaitUntil(time.Minute, func() bool { return n.OldClient.Peer.GetStatus().Provider.UnconfirmedCount == 0 }) {
		t.Fatal("the backlog did not drain")
	}
	n.ExpectHolders(simtest.OldVersion, [][]byte{contents[0], contents[len(contents)-1]})
}

func TestCrashedProviderAnnouncesOnlyWhatWasUnconfirmed(t *testing.T) {
	n := simtest.NewNetwork(t, 25, 25, simtest.UseProductionLifetime)
	n.Store(n.NewClient, 100)
	contents := n.NewContents(50)
	n.AddToBulk(n.NewClient.Peer.GetProvider().NewBulk(0, func(announce.Progress) {}), contents)
	n.NewClient.Crash()
	traffic := n.ObserveWrites(n.NewClient)
	n.NewClient.Start()
	n.Run(10 * time.Second)
	if expected := 2 * keyspace.ReplicaCount * len(contents); traffic.EntryCount != expected {
		t.Errorf("the provider sent %d entries, expected %d", traffic.EntryCount, expected)
	}
	n.ExpectHolders(simtest.OldVersion, contents)
	n.ExpectHolders(simtest.NewVersion, contents)

	n.NewClient.Crash()
	traffic = n.ObserveWrites(n.NewClient)
	n.NewClient.Start()
	if n.Run(10 * time.Second); traffic.ByteCount > 0 {
		t.Errorf("a restart with nothing to do sent %d bytes of writes", traffic.ByteCount)
	}
}

func TestRenewalCostsOneRequestPerServerAndResendsWhatIsLost(t *testing.T) {
	const serverCount, maxRequestSize = 50, 200
	n := simtest.NewNetwork(t, serverCount, serverCount, simtest.UseProductionLifetime)
	contents := n.Store(n.NewClient, 1000)
	traffic := n.ObserveWrites(n.NewClient)
	if n.Renew(n.NewClient); traffic.ExtendCount != 2*serverCount || traffic.ByteCount > 2*serverCount*maxRequestSize {
		t.Errorf("the renewal took %d requests and %d bytes, expected %d of at most %d", traffic.ExtendCount, traffic.ByteCount, 2*serverCount, maxRequestSize)
	}
	deleteEverywhere(n, simtest.OldVersion, contents[0])
	if n.Renew(n.NewClient); traffic.EntryCount > keyspace.ReplicaCount*len(contents)/4 {
		t.Errorf("the provider sent %d entries for one lost record", traffic.EntryCount)
	}
	n.ExpectHolders(simtest.OldVersion, contents[:1])
}

func TestWithdrawnRecordsLapseEvenOnAStaleDisk(t *testing.T) {
	n := simtest.NewNetwork(t, 25, 25, simtest.UseShortLifetime)
	contents := n.Store(n.NewClient, 600)
	stale := n.GetServers()[0]
	backup := stale.Disk.Clone()
	var withdrawn, kept [][]byte
	for _, content := range contents {
		if n.Random().IntN(3) == 0 {
			withdrawn = append(withdrawn, content)
		} else {
			kept = append(kept, content)
		}
	}
	n.WithdrawAtExpiry(n.NewClient, withdrawn)
	deadline := n.Elapsed() + n.Config.RecordLifetime
	kept = append(kept, n.Store(n.NewClient, 5)...)
	n.Run(n.Config.RecordLifetime / 2)
	stale.Crash()
	stale.Disk = backup
	stale.Start()
	n.Run(deadline - n.Elapsed())
	for _, content := range withdrawn {
		if count := len(n.GetHolders(simtest.OldVersion, content)) + len(n.GetHolders(simtest.NewVersion, content)); count > 0 {
			t.Fatalf("a withdrawn record has %d live copies a lifetime later", count)
		}
	}
	n.ExpectHolders(simtest.OldVersion, kept)
	n.ExpectHolders(simtest.NewVersion, kept)
}

func TestBurstOfSingleAnnouncesSharesLeases(t *testing.T) {
	const maxLeaseCount = 1 + 8 // the first, and the burst of new ones
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	traffic := n.ObserveWrites(n.OldClient)
	for range 100 {
		n.Store(n.OldClient, 1)
	}
	n.ExpectAbsent(n.NewContents(1))
	if len(traffic.Leases) > maxLeaseCount {
		t.Errorf("100 announces in a row had %d leases, expected at most %d", len(traffic.Leases), maxLeaseCount)
	}
	previousCount := len(traffic.Leases)
	n.Run(20 * time.Second)
	if n.Store(n.OldClient, 1); len(traffic.Leases) != previousCount+1 {
		t.Errorf("an announce after a pause added %d leases, expected 1", len(traffic.Leases)-previousCount)
	}
}

// The renewal precedes the successors' deferred copy, so it sends them their claims.
func TestRenewalAfterACrashResendsOnlyTheLostCopies(t *testing.T) {
	n := simtest.NewNetwork(t, 45, 45, simtest.UseShortLifetime)
	n.MoveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	contents := n.Store(n.OldClient, 1000)
	n.Run(100 * time.Millisecond)
	crashed, lostCount := n.GetServers()[:2], 0
	for _, content := range contents {
		for _, server := range crashed {
			lostCount += len(server.GetRecords(simtest.NewVersion, content))
		}
	}
	n.OldClient.Crash()
	n.OldClient.Start()
	simtest.Crash(crashed...)
	traffic := n.ObserveWrites(n.OldClient)
	if n.Run(2 * n.Config.RecordLifetime); traffic.EntryCount > lostCount {
		t.Errorf("the provider sent %d claims, expected at most the %d copies of the crashed servers", traffic.EntryCount, lostCount)
	}
	t.Logf("the provider sent %d claims for %d lost copies", traffic.EntryCount, lostCount)
	n.ExpectHolders(simtest.NewVersion, contents)
}

func TestOldProviderRenewsWithoutResendingItsClaims(t *testing.T) {
	n := simtest.NewNetwork(t, 45, 45, simtest.UseShortLifetime)
	n.MoveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	contents := n.Store(n.OldClient, 1000)
	withdrawn, kept := contents[500:510], slices.Concat(contents[:500], contents[510:])
	n.WithdrawAtExpiry(n.OldClient, withdrawn)
	n.Run(100 * time.Millisecond)
	n.OldClient.Crash()
	simtest.Crash(n.GetServers()[:2]...)
	// A renewal sends its claims to the successors that still defer their copy.
	n.Run(n.Config.MembershipLease + n.Config.RepairInterval)
	n.ExpectHolders(simtest.NewVersion, kept)
	n.OldClient.Start()
	traffic := n.ObserveWrites(n.OldClient)
	if n.Run(2 * n.Config.RecordLifetime); traffic.EntryCount > 0 || traffic.ConvertedCount > wire.DelegateCount*len(kept) {
		t.Errorf("the provider sent %d claims and had %d ids converted, expected none, and each id once", traffic.EntryCount, traffic.ConvertedCount)
	}
	n.ExpectHolders(simtest.NewVersion, kept)
	if status := n.OldClient.Peer.GetStatus().Provider; len(n.GetHolders(simtest.NewVersion, withdrawn[0])) > 0 || status.IsAtRisk {
		t.Errorf("a withdrawn record is alive, or the status %+v is wrong", status)
	}

	deleteEverywhere(n, simtest.NewVersion, kept[123])
	traffic = n.ObserveWrites(n.OldClient)
	if n.Renew(n.OldClient); traffic.EntryCount > keyspace.ReplicaCount*len(kept)/10 || traffic.ConvertedCount > 0 {
		t.Errorf("the provider sent %d claims and had %d ids converted for one lost record", traffic.EntryCount, traffic.ConvertedCount)
	}
	n.ExpectFound(kept[123:124], n.OldClient, n.NewClient)

	deleteEverywhere(n, simtest.NewVersion, kept[:300]...)
	n.Run(n.Config.RecordLifetime)
	n.ExpectHolders(simtest.NewVersion, kept)
}

func TestRenewalIsEvenAcrossARestartAndAPhaseStep(t *testing.T) {
	const providerCount, maxPeakOverMean = 120, 1.5
	n := simtest.NewNetwork(t, 8, 8, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = 131*time.Second, time.Minute })
	n.OldClient.Crash()
	var providers []*simulation.Node
	for range providerCount {
		providers = append(providers, n.AddPeer(config.RoleClient, simtest.NewVersion))
	}
	n.WaitUntilReady()
	for _, provider := range providers {
		provider.Peer.Provide(n.NewContents(5), 0, func([]announce.Result, error) {})
	}
	n.Run(time.Second)
	traffic, startTime := n.ObserveWrites(providers...), n.Elapsed()
	n.Run(20 * time.Second)
	simtest.Crash(providers...)
	n.Run(2 * time.Second)
	simtest.Start(providers...)
	n.WaitForPhase("prefer-new")
	n.Run(startTime + time.Minute - n.Elapsed())
	if ratio := getPeakOverMean(n, traffic, 6); ratio > maxPeakOverMean || traffic.EntryCount > 0 {
		t.Errorf("the peak is %.2f times the mean, with %d entries sent; expected at most %v and none", ratio, traffic.EntryCount, maxPeakOverMean)
	}
}

func TestFirstBridgedRenewalIsEven(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = 131*time.Second, time.Minute })
	for range 4 { // so that adoption reaches the gate
		n.AddPeer(config.RoleClient, simtest.NewVersion)
	}
	contents := n.Store(n.OldClient, 2000)
	traffic := n.ObserveWrites(n.OldClient)
	n.WaitForPhase("prefer-new")
	n.Run(n.Config.ReannounceInterval + 2*time.Second)
	if ratio := getPeakOverMean(n, traffic, 6); ratio > 1.5 {
		t.Errorf("the peak is %.2f times the mean, expected at most 1.5", ratio)
	}
	n.Run(n.Config.ReannounceInterval/6 - 2*time.Second) // the conversions precede the fill
	if ratio := getPeakOverMean(n, traffic, 7); ratio > 1.5 {
		t.Errorf("the peak of the whole fill is %.2f times the mean, expected at most 1.5", ratio)
	}
	n.ExpectHolders(simtest.NewVersion, contents)
}

func TestStatusShowsAFailedRenewalLongBeforeTheExpiry(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseShortLifetime)
	n.Store(n.OldClient, 50)
	getStatus := func() announce.Status { return n.OldClient.Peer.GetStatus().Provider }
	if n.WaitUntil(2*n.Config.RecordLifetime, func() bool { return getStatus().IsAtRisk }) {
		t.Fatalf("a healthy provider has the status %+v", getStatus())
	}
	n.Partition([]*simulation.Node{n.OldClient})
	n.WaitUntil(n.Config.RecordLifetime, func() bool { return getStatus().IsAtRisk })
	if remaining := getStatus().EarliestExpiry.Sub(n.Now()); !getStatus().IsAtRisk || remaining < n.Config.RecordLifetime/5 {
		t.Fatalf("the status is %+v, with %v left", getStatus(), remaining)
	}
	if n.Heal(); !n.WaitUntil(n.Config.RecordLifetime/2, func() bool { return !getStatus().IsAtRisk }) {
		t.Fatalf("the status is still %+v", getStatus())
	}
}

func TestStatusShowsARenewalThatIsTooSlow(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseShortLifetime)
	n.Store(n.OldClient, 50)
	simtest.DelayRequests(n.GetServers(), n.OldClient, time.Hour)
	n.OldClient.Peer.Router.Network.RequestTimeout = time.Hour // so that no renewal fails
	n.WaitUntil(n.Config.RecordLifetime, func() bool { return n.OldClient.Peer.GetStatus().Provider.IsAtRisk })
	if status := n.OldClient.Peer.GetStatus().Provider; !status.IsAtRisk || status.UnconfirmedCount > 0 || status.RenewalLag == 0 || status.EarliestExpiry.Sub(n.Now()) < n.Config.RecordLifetime/5 {
		t.Fatalf("the status at %v is %+v", n.Now(), status)
	}
}

func TestProviderThatMissedTheMigrationRenewsInTheNewKeyspaceAtOnce(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseShortLifetime)
	contents := n.Store(n.OldClient, 500)
	n.OldClient.Crash()
	n.Run(n.Config.RecordLifetime)
	n.MoveToNewOnly()
	n.Run(5 * time.Second)
	n.ExpectHolders(simtest.NewVersion, contents)
}

func TestProviderThatWasOfflineRenewsBeforeRecordsLapse(t *testing.T) {
	n := simtest.NewNetwork(t, 45, 0, simtest.UseShortLifetime)
	contents := n.Store(n.OldClient, 100)
	n.OldClient.Crash()
	n.Run(n.Config.RecordLifetime - 3*time.Second)
	n.OldClient.Start()
	n.Run(3 * time.Second)
	n.ExpectHolders(simtest.OldVersion, contents)
}

func TestProviderBacksOffFromBusyServers(t *testing.T) {
	const serverCount, maxRefusalCount = 8, 10
	n := simtest.NewNetwork(t, serverCount, 0)
	busyUntil, refusalCount := n.Elapsed()+3*time.Second, 0
	for _, server := range n.GetServers() {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if _, isStore := request.(*wire.Store); isStore && n.Elapsed() < busyUntil {
				refusalCount++
				send(wire.NewFailure(wire.FailureBusy, "the server is overloaded"))
			} else {
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
	if n.Store(n.OldClient, 2000); refusalCount > serverCount*maxRefusalCount {
		t.Errorf("the servers refused %d requests in 3 s, expected at most %d each", refusalCount, maxRefusalCount)
	}
}

func TestBulkAnnounceFitsASlowLink(t *testing.T) {
	const bytesPerSecond, maxQueueDelay = 500_000, 1500 * time.Millisecond
	n := simtest.NewNetwork(t, 20, 0)
	var size int
	var linkFreeTime, queueDelay time.Duration
	n.Observe = func(_, _ identity.Endpoint, _ wire.Message, encoded []byte) { size = len(encoded) }
	n.Link = func(from, _ identity.Endpoint) (time.Duration, bool) {
		if from != n.OldClient.Endpoint {
			return time.Millisecond, true
		}
		linkFreeTime = max(linkFreeTime, n.Elapsed()) + time.Duration(size)*time.Second/bytesPerSecond
		queueDelay = max(queueDelay, linkFreeTime-n.Elapsed())
		return linkFreeTime - n.Elapsed(), true
	}
	if n.Store(n.OldClient, 4000); queueDelay > maxQueueDelay {
		t.Errorf("the link queued %v of data, expected at most %v", queueDelay, maxQueueDelay)
	}
}

// The upgraded servers would get 20 times their share, and have a quota of 6 times.
func TestSparseKeyspaceStaysWithinItsQuotaAndLosesNothing(t *testing.T) {
	const serverCount, upgradedCount, idCount, maxEntryCount = 160, 8, 1200, 900
	n := simtest.NewNetwork(t, serverCount, 0, simtest.UseShortLifetime)
	upgraded := n.GetServers()[:upgradedCount]
	for _, server := range upgraded {
		server.Disk.Stores[simtest.NewVersion] = memory.NewRecords(store.Quota{MaxEntries: maxEntryCount})
		server.Upgrade()
	}
	n.WaitUntilReady()
	var contents [][]byte
	for range 4 {
		contents = append(contents, n.Store(n.NewClient, idCount/4)...)
	}
	n.Run(n.Config.RecordLifetime + time.Second)
	for _, server := range upgraded {
		if count := server.Disk.Stores[simtest.NewVersion].GetCount(); count == 0 || count > maxEntryCount || !server.Peer.GetStatus().IsReady {
			t.Errorf("%s has %d entries and the status %+v", server.Name, count, server.Peer.GetStatus())
		}
	}
	if status := n.NewClient.Peer.GetStatus().Provider; status.IsAtRisk || status.UnconfirmedCount > 0 {
		t.Errorf("refusals in a keyspace that is not required gave the status %+v", status)
	}
	n.ExpectHolders(simtest.OldVersion, contents)
	n.ExpectFound(contents[idCount-20:], n.NewClient)

	for _, server := range n.GetServers()[upgradedCount:60] {
		server.Upgrade()
		n.Run(100 * time.Millisecond)
	}
	n.Run(n.Config.ReannounceInterval + 10*time.Second)
	for _, content := range contents {
		if count := len(n.GetHolders(simtest.NewVersion, content)); count < keyspace.ReplicaCount-n.Config.FaultCount {
			t.Fatalf("a record has %d holders in the new keyspace after it has grown", count)
		}
	}
	n.ExpectOutcome(n.NewClient, n.NewContents(1)[0], lookup.NotFound)
}
