package simulation_test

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
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

// writeTraffic counts the writes that providers send.
type writeTraffic struct {
	entryCount, convertedCount, extendCount, byteCount int
	leases                                             map[record.LeaseID]bool
	// byteCounts has the bytes of each second of virtual time.
	byteCounts map[int]int
}

func (n *network) observeWrites(providers ...*simulation.Node) *writeTraffic {
	traffic, isProvider := &writeTraffic{leases: map[record.LeaseID]bool{}, byteCounts: map[int]int{}}, map[identity.PeerID]bool{}
	for _, provider := range providers {
		isProvider[provider.Key.ID()] = true
	}
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, encoded []byte) {
		if !isProvider[from.ID] {
			return
		}
		switch request := message.(type) {
		case *wire.Store:
			traffic.entryCount += len(request.Batch.Entries)
			for _, lease := range request.Batch.Leases {
				traffic.leases[lease.ID()] = true
			}
		case *wire.Convert:
			traffic.convertedCount += len(request.Entries)
		case *wire.Extend:
			if len(request.Leases) == 0 { // reads the stored leases
				return
			}
			traffic.extendCount++
		default:
			return
		}
		traffic.byteCount += len(encoded)
		traffic.byteCounts[int(n.Elapsed()/time.Second)] += len(encoded)
	}
	return traffic
}

// getPeakOverMean divides the binCount bins of 10 s before now.
func (n *network) getPeakOverMean(traffic *writeTraffic, binCount int) float64 {
	bins, total, first := make([]int, binCount), 0, int(n.Elapsed()/time.Second)-10*binCount
	for second := range 10 * binCount {
		bins[second/10] += traffic.byteCounts[first+second]
		total += traffic.byteCounts[first+second]
	}
	return float64(slices.Max(bins)*binCount) / float64(total)
}

func (n *network) addToBulk(bulk *announce.Bulk, contents [][]byte) {
	n.t.Helper()
	for chunk := range slices.Chunk(contents, announce.MaxCallSize) {
		if err := simulation.Await(n.Cluster, func(done func(error)) { bulk.Add(chunk, done) }); err != nil {
			n.t.Fatal(err)
		}
	}
}

func (n *network) provideInBulk(provider *simulation.Node, contents [][]byte) announce.Progress {
	bulk := provider.Peer.GetProvider().NewBulk(0, func(announce.Progress) {})
	n.addToBulk(bulk, contents)
	return simulation.Await(n.Cluster, func(done func(announce.Progress)) {
		bulk.Flush(func(progress announce.Progress, _ error) { done(progress) })
	})
}

func (n *network) renew(provider *simulation.Node) {
	n.t.Helper()
	progress := simulation.Await(n.Cluster, func(done func(announce.Progress)) { provider.Peer.GetProvider().Renew(0, done) })
	if expected := provider.Disk.Catalog.GetCount(); progress.StoredCount != expected {
		n.t.Fatalf("the renewal ended with %+v, expected %d stored", progress, expected)
	}
}

func (n *network) withdraw(provider *simulation.Node, contents [][]byte) {
	simulation.Await(n.Cluster, func(done func(int)) { provider.Peer.Withdraw(contents, func(count int, _ error) { done(count) }) })
}

// deleteEverywhere removes the records of contents from the disks of all servers.
func (n *network) deleteEverywhere(version keyspace.Version, contents ...[]byte) {
	for _, server := range n.getServers() {
		for _, content := range contents {
			if err := server.Disk.Stores[version].Delete(keyspace.NewPrefix(simulation.GetScheme(version).Locate(content), keyspace.BitCount).Set()); err != nil {
				n.t.Fatal(err)
			}
		}
	}
}

func useProductionLifetime(p *config.Parameters) {
	p.RecordLifetime, p.ReannounceInterval = 48*time.Hour, 22*time.Hour
}

func TestBulkSendsEachRecordOnceAndCountsEachIDOnce(t *testing.T) {
	const serverCount = 8
	n := newNetwork(t, serverCount, 0, useProductionLifetime)
	existing, fresh := n.store(n.oldClient, 100), n.newContents(announce.MaxCallSize+1)
	traffic := n.observeWrites(n.oldClient)
	progress := n.provideInBulk(n.oldClient, slices.Concat(existing[:60], fresh, fresh[:5], existing[:2]))
	if expected := len(fresh) + 60; progress.AcceptedCount != expected || progress.StoredCount != expected || progress.DuplicateCount != 7 || progress.UnconfirmedCount != 0 {
		t.Errorf("got %+v, expected %d stored and 7 duplicates", progress, expected)
	}
	if traffic.entryCount != serverCount*len(fresh) || traffic.extendCount != serverCount {
		t.Errorf("the provider sent %d entries and %d renewals, expected %d and %d", traffic.entryCount, traffic.extendCount, serverCount*len(fresh), serverCount)
	}
	n.expectFound([][]byte{fresh[0], fresh[len(fresh)-1]}, n.oldClient)
}

func TestBulkReportsUnconfirmedIDsAndRetriesThem(t *testing.T) {
	n := newNetwork(t, 8, 0, useProductionLifetime)
	n.Partition([]*simulation.Node{n.oldClient})
	contents := n.newContents(announce.MaxCallSize + 1)
	if progress := n.provideInBulk(n.oldClient, contents); progress.StoredCount != 0 || progress.UnconfirmedCount != len(contents) || len(progress.UnconfirmedSample) != announce.MaxSampleCount {
		t.Fatalf("%d ids were stored, %d unconfirmed and %d named", progress.StoredCount, progress.UnconfirmedCount, len(progress.UnconfirmedSample))
	}
	if status := n.oldClient.Peer.GetStatus().Provider; status.UnconfirmedCount != len(contents) {
		t.Errorf("the status is %+v, expected %d unconfirmed", status, len(contents))
	}
	n.Heal()
	if !n.WaitUntil(time.Minute, func() bool { return n.oldClient.Peer.GetStatus().Provider.UnconfirmedCount == 0 }) {
		t.Fatal("the backlog did not drain")
	}
	n.expectHolders(oldVersion, [][]byte{contents[0], contents[len(contents)-1]})
}

func TestCrashedProviderAnnouncesOnlyWhatWasUnconfirmed(t *testing.T) {
	n := newNetwork(t, 25, 25, useProductionLifetime)
	n.store(n.newClient, 100)
	contents := n.newContents(50)
	n.addToBulk(n.newClient.Peer.GetProvider().NewBulk(0, func(announce.Progress) {}), contents)
	n.newClient.Crash()
	traffic := n.observeWrites(n.newClient)
	n.newClient.Start()
	n.Run(10 * time.Second)
	if expected := 2 * keyspace.ReplicaCount * len(contents); traffic.entryCount != expected {
		t.Errorf("the provider sent %d entries, expected %d", traffic.entryCount, expected)
	}
	n.expectHolders(oldVersion, contents)
	n.expectHolders(newVersion, contents)

	n.newClient.Crash()
	traffic = n.observeWrites(n.newClient)
	n.newClient.Start()
	if n.Run(10 * time.Second); traffic.byteCount > 0 {
		t.Errorf("a restart with nothing to do sent %d bytes of writes", traffic.byteCount)
	}
}

func TestRenewalCostsOneRequestPerServerAndResendsWhatIsLost(t *testing.T) {
	const serverCount, maxRequestSize = 50, 200
	n := newNetwork(t, serverCount, serverCount, useProductionLifetime)
	contents := n.store(n.newClient, 1000)
	traffic := n.observeWrites(n.newClient)
	if n.renew(n.newClient); traffic.extendCount != 2*serverCount || traffic.byteCount > 2*serverCount*maxRequestSize {
		t.Errorf("the renewal took %d requests and %d bytes, expected %d of at most %d", traffic.extendCount, traffic.byteCount, 2*serverCount, maxRequestSize)
	}
	n.deleteEverywhere(oldVersion, contents[0])
	if n.renew(n.newClient); traffic.entryCount > keyspace.ReplicaCount*len(contents)/4 {
		t.Errorf("the provider sent %d entries for one lost record", traffic.entryCount)
	}
	n.expectHolders(oldVersion, contents[:1])
}

func TestWithdrawnRecordsLapseEvenOnAStaleDisk(t *testing.T) {
	n := newNetwork(t, 25, 25, useShortLifetime)
	contents := n.store(n.newClient, 600)
	stale := n.getServers()[0]
	backup := stale.Disk.Clone()
	var withdrawn, kept [][]byte
	for _, content := range contents {
		if n.Random().IntN(3) == 0 {
			withdrawn = append(withdrawn, content)
		} else {
			kept = append(kept, content)
		}
	}
	n.withdraw(n.newClient, withdrawn)
	deadline := n.Elapsed() + n.Config.RecordLifetime
	kept = append(kept, n.store(n.newClient, 5)...)
	n.Run(n.Config.RecordLifetime / 2)
	stale.Crash()
	stale.Disk = backup
	stale.Start()
	n.Run(deadline - n.Elapsed())
	for _, content := range withdrawn {
		if count := len(n.GetHolders(oldVersion, content)) + len(n.GetHolders(newVersion, content)); count > 0 {
			t.Fatalf("a withdrawn record has %d live copies a lifetime later", count)
		}
	}
	n.expectHolders(oldVersion, kept)
	n.expectHolders(newVersion, kept)
}

func TestBurstOfSingleAnnouncesSharesLeases(t *testing.T) {
	const maxLeaseCount = 1 + 8 // the first, and the burst of new ones
	n := newNetwork(t, 8, 0, useProductionLifetime)
	traffic := n.observeWrites(n.oldClient)
	for range 100 {
		n.store(n.oldClient, 1)
	}
	n.expectAbsent(n.newContents(1))
	if len(traffic.leases) > maxLeaseCount {
		t.Errorf("100 announces in a row had %d leases, expected at most %d", len(traffic.leases), maxLeaseCount)
	}
	previousCount := len(traffic.leases)
	n.Run(20 * time.Second)
	if n.store(n.oldClient, 1); len(traffic.leases) != previousCount+1 {
		t.Errorf("an announce after a pause added %d leases, expected 1", len(traffic.leases)-previousCount)
	}
}

// The renewal precedes the successors' deferred copy, so it sends them their claims.
func TestRenewalAfterACrashResendsOnlyTheLostCopies(t *testing.T) {
	n := newNetwork(t, 45, 45, useShortLifetime)
	n.moveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	contents := n.store(n.oldClient, 1000)
	n.Run(100 * time.Millisecond)
	crashed, lostCount := n.getServers()[:2], 0
	for _, content := range contents {
		for _, server := range crashed {
			lostCount += len(server.GetRecords(newVersion, content))
		}
	}
	n.oldClient.Crash()
	n.oldClient.Start()
	crash(crashed...)
	traffic := n.observeWrites(n.oldClient)
	if n.Run(2 * n.Config.RecordLifetime); traffic.entryCount > lostCount {
		t.Errorf("the provider sent %d claims, expected at most the %d copies of the crashed servers", traffic.entryCount, lostCount)
	}
	t.Logf("the provider sent %d claims for %d lost copies", traffic.entryCount, lostCount)
	n.expectHolders(newVersion, contents)
}

func TestOldProviderRenewsWithoutResendingItsClaims(t *testing.T) {
	n := newNetwork(t, 45, 45, useShortLifetime)
	n.moveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	contents := n.store(n.oldClient, 1000)
	withdrawn, kept := contents[500:510], slices.Concat(contents[:500], contents[510:])
	n.withdraw(n.oldClient, withdrawn)
	n.Run(100 * time.Millisecond)
	n.oldClient.Crash()
	crash(n.getServers()[:2]...)
	// A renewal sends its claims to the successors that still defer their copy.
	n.Run(n.Config.MembershipLease + n.Config.RepairInterval)
	n.expectHolders(newVersion, kept)
	n.oldClient.Start()
	traffic := n.observeWrites(n.oldClient)
	if n.Run(2 * n.Config.RecordLifetime); traffic.entryCount > 0 || traffic.convertedCount > wire.DelegateCount*len(kept) {
		t.Errorf("the provider sent %d claims and had %d ids converted, expected none, and each id once", traffic.entryCount, traffic.convertedCount)
	}
	n.expectHolders(newVersion, kept)
	if status := n.oldClient.Peer.GetStatus().Provider; len(n.GetHolders(newVersion, withdrawn[0])) > 0 || status.IsAtRisk {
		t.Errorf("a withdrawn record is alive, or the status %+v is wrong", status)
	}

	n.deleteEverywhere(newVersion, kept[123])
	traffic = n.observeWrites(n.oldClient)
	if n.renew(n.oldClient); traffic.entryCount > keyspace.ReplicaCount*len(kept)/10 || traffic.convertedCount > 0 {
		t.Errorf("the provider sent %d claims and had %d ids converted for one lost record", traffic.entryCount, traffic.convertedCount)
	}
	n.expectFound(kept[123:124], n.oldClient, n.newClient)

	n.deleteEverywhere(newVersion, kept[:300]...)
	n.Run(n.Config.RecordLifetime)
	n.expectHolders(newVersion, kept)
}

func TestRenewalIsEvenAcrossARestartAndAPhaseStep(t *testing.T) {
	const providerCount, maxPeakOverMean = 120, 1.5
	n := newNetwork(t, 8, 8, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = 131*time.Second, time.Minute })
	n.oldClient.Crash()
	var providers []*simulation.Node
	for range providerCount {
		providers = append(providers, n.AddPeer(config.RoleClient, newVersion))
	}
	n.waitUntilReady()
	for _, provider := range providers {
		provider.Peer.Provide(n.newContents(5), 0, func([]announce.Result, error) {})
	}
	n.Run(time.Second)
	traffic, startTime := n.observeWrites(providers...), n.Elapsed()
	n.Run(20 * time.Second)
	crash(providers...)
	n.Run(2 * time.Second)
	start(providers...)
	n.waitForPhase("prefer-new")
	n.Run(startTime + time.Minute - n.Elapsed())
	if ratio := n.getPeakOverMean(traffic, 6); ratio > maxPeakOverMean || traffic.entryCount > 0 {
		t.Errorf("the peak is %.2f times the mean, with %d entries sent; expected at most %v and none", ratio, traffic.entryCount, maxPeakOverMean)
	}
}

func TestFirstBridgedRenewalIsEven(t *testing.T) {
	n := newNetwork(t, 8, 8, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = 131*time.Second, time.Minute })
	for range 4 { // so that adoption reaches the gate
		n.AddPeer(config.RoleClient, newVersion)
	}
	contents := n.store(n.oldClient, 2000)
	traffic := n.observeWrites(n.oldClient)
	n.waitForPhase("prefer-new")
	n.Run(n.Config.ReannounceInterval + 2*time.Second)
	if ratio := n.getPeakOverMean(traffic, 6); ratio > 1.5 {
		t.Errorf("the peak is %.2f times the mean, expected at most 1.5", ratio)
	}
	n.Run(n.Config.ReannounceInterval/6 - 2*time.Second) // the conversions precede the fill
	if ratio := n.getPeakOverMean(traffic, 7); ratio > 1.5 {
		t.Errorf("the peak of the whole fill is %.2f times the mean, expected at most 1.5", ratio)
	}
	n.expectHolders(newVersion, contents)
}

func TestStatusShowsAFailedRenewalLongBeforeTheExpiry(t *testing.T) {
	n := newNetwork(t, 8, 0, useShortLifetime)
	n.store(n.oldClient, 50)
	getStatus := func() announce.Status { return n.oldClient.Peer.GetStatus().Provider }
	if n.WaitUntil(2*n.Config.RecordLifetime, func() bool { return getStatus().IsAtRisk }) {
		t.Fatalf("a healthy provider has the status %+v", getStatus())
	}
	n.Partition([]*simulation.Node{n.oldClient})
	n.WaitUntil(n.Config.RecordLifetime, func() bool { return getStatus().IsAtRisk })
	if remaining := getStatus().EarliestExpiry.Sub(n.Now()); !getStatus().IsAtRisk || remaining < n.Config.RecordLifetime/5 {
		t.Fatalf("the status is %+v, with %v left", getStatus(), remaining)
	}
	if n.Heal(); !n.WaitUntil(n.Config.RecordLifetime/2, func() bool { return !getStatus().IsAtRisk }) {
		t.Fatalf("the status is still %+v", getStatus())
	}
}

func TestStatusShowsARenewalThatIsTooSlow(t *testing.T) {
	n := newNetwork(t, 8, 0, useShortLifetime)
	n.store(n.oldClient, 50)
	delayRequests(n.getServers(), n.oldClient, time.Hour)
	n.oldClient.Peer.Router.Network.RequestTimeout = time.Hour // so that no renewal fails
	n.WaitUntil(n.Config.RecordLifetime, func() bool { return n.oldClient.Peer.GetStatus().Provider.IsAtRisk })
	if status := n.oldClient.Peer.GetStatus().Provider; !status.IsAtRisk || status.UnconfirmedCount > 0 || status.RenewalLag == 0 || status.EarliestExpiry.Sub(n.Now()) < n.Config.RecordLifetime/5 {
		t.Fatalf("the status at %v is %+v", n.Now(), status)
	}
}

func TestProviderThatMissedTheMigrationRenewsInTheNewKeyspaceAtOnce(t *testing.T) {
	n := newNetwork(t, 8, 8, useShortLifetime)
	contents := n.store(n.oldClient, 500)
	n.oldClient.Crash()
	n.Run(n.Config.RecordLifetime)
	n.moveToNewOnly()
	n.Run(5 * time.Second)
	n.expectHolders(newVersion, contents)
}

func TestProviderThatWasOfflineRenewsBeforeRecordsLapse(t *testing.T) {
	n := newNetwork(t, 45, 0, useShortLifetime)
	contents := n.store(n.oldClient, 100)
	n.oldClient.Crash()
	n.Run(n.Config.RecordLifetime - 3*time.Second)
	n.oldClient.Start()
	n.Run(3 * time.Second)
	n.expectHolders(oldVersion, contents)
}

func TestProviderBacksOffFromBusyServers(t *testing.T) {
	const serverCount, maxRefusalCount = 8, 10
	n := newNetwork(t, serverCount, 0)
	busyUntil, refusalCount := n.Elapsed()+3*time.Second, 0
	for _, server := range n.getServers() {
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if _, isStore := request.(*wire.Store); isStore && n.Elapsed() < busyUntil {
				refusalCount++
				send(wire.NewFailure(wire.FailureBusy, "the server is overloaded"))
			} else {
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
	if n.store(n.oldClient, 2000); refusalCount > serverCount*maxRefusalCount {
		t.Errorf("the servers refused %d requests in 3 s, expected at most %d each", refusalCount, maxRefusalCount)
	}
}

func TestBulkAnnounceFitsASlowLink(t *testing.T) {
	const bytesPerSecond, maxQueueDelay = 500_000, 1500 * time.Millisecond
	n := newNetwork(t, 20, 0)
	var size int
	var linkFreeTime, queueDelay time.Duration
	n.Observe = func(_, _ identity.Endpoint, _ wire.Message, encoded []byte) { size = len(encoded) }
	n.Link = func(from, _ identity.Endpoint) (time.Duration, bool) {
		if from != n.oldClient.Endpoint {
			return time.Millisecond, true
		}
		linkFreeTime = max(linkFreeTime, n.Elapsed()) + time.Duration(size)*time.Second/bytesPerSecond
		queueDelay = max(queueDelay, linkFreeTime-n.Elapsed())
		return linkFreeTime - n.Elapsed(), true
	}
	if n.store(n.oldClient, 4000); queueDelay > maxQueueDelay {
		t.Errorf("the link queued %v of data, expected at most %v", queueDelay, maxQueueDelay)
	}
}

// The upgraded servers would get 20 times their share, and have a quota of 6 times.
func TestSparseKeyspaceStaysWithinItsQuotaAndLosesNothing(t *testing.T) {
	const serverCount, upgradedCount, idCount, maxEntryCount = 160, 8, 1200, 900
	n := newNetwork(t, serverCount, 0, useShortLifetime)
	upgraded := n.getServers()[:upgradedCount]
	for _, server := range upgraded {
		server.Disk.Stores[newVersion] = memory.NewRecords(store.Quota{MaxEntries: maxEntryCount})
		server.Upgrade()
	}
	n.waitUntilReady()
	var contents [][]byte
	for range 4 {
		contents = append(contents, n.store(n.newClient, idCount/4)...)
	}
	n.Run(n.Config.RecordLifetime + time.Second)
	for _, server := range upgraded {
		if count := server.Disk.Stores[newVersion].GetCount(); count == 0 || count > maxEntryCount || !server.Peer.GetStatus().IsReady {
			t.Errorf("%s has %d entries and the status %+v", server.Name, count, server.Peer.GetStatus())
		}
	}
	if status := n.newClient.Peer.GetStatus().Provider; status.IsAtRisk || status.UnconfirmedCount > 0 {
		t.Errorf("refusals in a keyspace that is not required gave the status %+v", status)
	}
	n.expectHolders(oldVersion, contents)
	n.expectFound(contents[idCount-20:], n.newClient)

	for _, server := range n.getServers()[upgradedCount:60] {
		server.Upgrade()
		n.Run(100 * time.Millisecond)
	}
	n.Run(n.Config.ReannounceInterval + 10*time.Second)
	for _, content := range contents {
		if count := len(n.GetHolders(newVersion, content)); count < keyspace.ReplicaCount-n.Config.FaultCount {
			t.Fatalf("a record has %d holders in the new keyspace after it has grown", count)
		}
	}
	n.expectOutcome(n.newClient, n.newContents(1)[0], lookup.NotFound)
}
