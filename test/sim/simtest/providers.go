package simtest

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

// NewContents returns count content ids that the test has not used before.
func (n *Network) NewContents(count int) (contents [][]byte) {
	for range count {
		n.ContentCount++
		contents = append(contents, simulation.NewContent(n.ContentCount))
	}
	return contents
}

// Store announces count new content ids and expects STORED.
func (n *Network) Store(provider *simulation.Node, count int) [][]byte {
	n.T.Helper()
	contents := n.NewContents(count)
	results, err := provider.Provide(contents...)
	if err != nil {
		n.T.Fatal(err)
	}
	for _, result := range results {
		if !result.IsStored {
			n.T.Fatalf("announce by %s at %v: expected STORED, got %+v", provider.Name, n.Elapsed(), result)
		}
	}
	return contents
}

// WriteTraffic counts the writes that providers send.
type WriteTraffic struct {
	EntryCount, ConvertedCount, ExtendCount, ByteCount int
	Leases                                             map[record.LeaseID]bool
	// ByteCounts has the bytes of each second of virtual time.
	ByteCounts map[int]int
}

// ObserveWrites counts the writes of providers from now on. It replaces Observe.
func (n *Network) ObserveWrites(providers ...*simulation.Node) *WriteTraffic {
	traffic, isProvider := &WriteTraffic{Leases: map[record.LeaseID]bool{}, ByteCounts: map[int]int{}}, map[identity.PeerID]bool{}
	for _, provider := range providers {
		isProvider[provider.Key.ID()] = true
	}
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, encoded []byte) {
		if !isProvider[from.ID] {
			return
		}
		switch request := message.(type) {
		case *wire.Store:
			traffic.EntryCount += len(request.Batch.Entries)
			for _, lease := range request.Batch.Leases {
				traffic.Leases[lease.ID()] = true
			}
		case *wire.Intent:
		case *wire.Convert:
			traffic.ConvertedCount += len(request.Entries)
		case *wire.Extend:
			if len(request.Leases) == 0 { // reads the stored leases
				return
			}
			traffic.ExtendCount++
		default:
			return
		}
		traffic.ByteCount += len(encoded)
		traffic.ByteCounts[int(n.Elapsed()/time.Second)] += len(encoded)
	}
	return traffic
}

// AddToBulk saves contents in the catalog of bulk.
func (n *Network) AddToBulk(bulk *announce.Bulk, contents [][]byte) {
	n.T.Helper()
	for chunk := range slices.Chunk(contents, announce.MaxCallSize) {
		if err := simulation.Await(n.Cluster, func(done func(error)) { bulk.Add(chunk, done) }); err != nil {
			n.T.Fatal(err)
		}
	}
}

// ProvideInBulk announces contents as a stream, and waits for its end.
func (n *Network) ProvideInBulk(provider *simulation.Node, contents [][]byte) announce.Progress {
	bulk := provider.Peer.GetProvider().NewBulk(0, func(announce.Progress) {})
	n.AddToBulk(bulk, contents)
	return simulation.Await(n.Cluster, func(done func(announce.Progress)) {
		bulk.Flush(func(progress announce.Progress, _ error) { done(progress) })
	})
}

// Renew renews the whole catalog at once, and expects every id to be stored.
func (n *Network) Renew(provider *simulation.Node) {
	n.T.Helper()
	progress := simulation.Await(n.Cluster, func(done func(announce.Progress)) { provider.Peer.GetProvider().Renew(0, done) })
	if expected := provider.Disk.Catalog.GetCount(); progress.StoredCount != expected {
		n.T.Fatalf("the renewal ended with %+v, expected %d stored", progress, expected)
	}
}

// Withdraw returns once the signed withdrawal of contents is in the catalog.
func (n *Network) Withdraw(provider *simulation.Node, contents [][]byte) {
	simulation.Await(n.Cluster, func(done func(int)) { provider.Peer.Withdraw(contents, func(count int, _ error) { done(count) }) })
}

// WithdrawAtExpiry ends the renewals of contents.
func (n *Network) WithdrawAtExpiry(provider *simulation.Node, contents [][]byte) {
	simulation.Await(n.Cluster, func(done func(int)) {
		provider.Peer.WithdrawAtExpiry(contents, func(count int, _ error) { done(count) })
	})
}

// StoreAndExit announces from a new client, which then goes offline.
func (n *Network) StoreAndExit(version keyspace.Version, count int) ([][]byte, *simulation.Node) {
	n.T.Helper()
	provider := n.AddPeer(config.RoleClient, version)
	contents := n.Store(provider, count)
	n.Run(time.Second)
	provider.Crash()
	return contents, provider
}

// Plant puts a record that was never announced on holders, in the old keyspace.
func (n *Network) Plant(content []byte, holders []*simulation.Node) *simulation.Node {
	n.T.Helper()
	return n.PlantUntil(content, holders, n.Now().Add(RecordLifetime))
}

// PlantUntil is Plant with a chosen expiry.
func (n *Network) PlantUntil(content []byte, holders []*simulation.Node, expiry time.Time) *simulation.Node {
	n.T.Helper()
	provider := n.AddPeer(config.RoleClient, OldVersion)
	provider.Crash()
	n.PlantLease(provider, content, holders, 1, expiry)
	return provider
}

// PlantLease writes a v1 record of provider directly into the stores of holders.
func (n *Network) PlantLease(provider *simulation.Node, content []byte, holders []*simulation.Node, sequence uint64, expiry time.Time) {
	n.T.Helper()
	lease := &record.Lease{
		Sequence: sequence, Expiry: expiry.UnixMilli(), Serials: []record.SerialRange{{First: 1, Last: 1}}, Addresses: [][]byte{provider.GetProviderAddress()},
	}
	lease.Sign(n.Config.ID, provider.Key)
	planted := record.NewRecord(simulation.GetScheme(OldVersion), n.Config.ID, content, record.NewClaim(n.Config.ID, provider.Key, 1, content), lease)
	n.PutRecords(OldVersion, provider.Key.ID(), []record.Record{planted}, holders...)
}

// StoreAtRate restarts the old client with a rate limit, and returns ids that it has stored.
func (n *Network) StoreAtRate(rate, count int) [][]byte {
	n.OldClient.Crash()
	n.OldClient.MaxAnnounceRate = rate
	n.OldClient.Start()
	n.WaitUntilReady()
	return n.Store(n.OldClient, count)
}

// SetAddress replaces the address in the leases that provider signs from now on.
func (n *Network) SetAddress(provider *simulation.Node, address []byte) {
	simulation.Await(n.Cluster, func(done func(bool)) {
		provider.Peer.GetProvider().SetAddresses([][]byte{address}, func() { done(true) })
	})
}

// StoreAndAwaitRenewal returns ids just after the provider has renewed them and saved its state.
func (n *Network) StoreAndAwaitRenewal(provider *simulation.Node, count int) [][]byte {
	n.T.Helper()
	contents := n.Store(provider, count)
	expiry := n.GetFindableExpiry(contents[0])
	if !n.WaitUntil(n.Config.RecordLifetime, func() bool { return n.GetFindableExpiry(contents[0]).After(expiry) }) {
		n.T.Fatal("the provider did not renew")
	}
	n.Run(3 * n.Config.ProbeInterval)
	return contents
}

// StoreWithoutSavedConversion returns a stored id of the old client, which restarts with a
// backup of its catalog from before that id's conversion.
func (n *Network) StoreWithoutSavedConversion() [][]byte {
	backup := n.OldClient.Disk.Catalog
	InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		if _, isConversion := request.(*wire.Convert); isConversion && backup == n.OldClient.Disk.Catalog {
			backup = backup.Clone()
		}
		return false
	})
	contents := n.Store(n.OldClient, 1)
	n.OldClient.Crash()
	n.OldClient.Disk.Catalog = backup
	n.OldClient.Start()
	return contents
}
