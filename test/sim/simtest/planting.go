package simtest

import (
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/lab/simulation"
)

// PutRecords writes records directly into the stores of holders, as an announce that reached only those
// would: the running replicas of each key get its filter entry, and the holders its deadline too.
func (n *Network) PutRecords(version keyspace.Version, writer identity.PeerID, records []record.Record, holders ...*simulation.Node) {
	n.T.Helper()
	records, servers := slices.Clone(records), n.GetClosest(version, keyspace.Position{})
	for index := range records {
		records[index].Deadline = max(n.Config.GetIntentExpiry(n.Now()), records[index].Lease.Expiry+n.Config.GetDeadlineMargin().Milliseconds())
	}
	positions := make([]keyspace.Position, len(servers))
	for index, server := range servers {
		positions[index] = server.Key.ID().Position()
	}
	for index, server := range servers {
		var entries []keyfilter.Entry
		keys := keyspace.NewReplicaKeys(positions[index], positions)
		for _, r := range records {
			if keys.Contains(r.Position) {
				entries = append(entries, keyfilter.Entry{Fingerprint: keyfilter.NewFingerprint(r.Position), Expiry: r.Deadline})
			}
		}
		if err := server.Disk.Stores[version].GetFilter().Merge(entries); err != nil {
			n.T.Fatal(err)
		}
	}
	for _, holder := range holders {
		if _, err := holder.Disk.Stores[version].Put(writer, records, nil); err != nil {
			n.T.Fatal(err)
		}
	}
}

// PlantWithdrawal writes a withdrawal of the record of PlantLease directly into the stores of holders, without its entry.
func (n *Network) PlantWithdrawal(provider *simulation.Node, holders []*simulation.Node) {
	n.T.Helper()
	withdrawal := &record.Lease{Sequence: 1 << 20, Expiry: n.Now().Add(RecordLifetime).UnixMilli(), Serials: []record.SerialRange{{First: 1, Last: 1}}, IsWithdrawal: true}
	withdrawal.Sign(n.Config.ID, provider.Key)
	for _, holder := range holders {
		if _, err := holder.Disk.Stores[OldVersion].Put(provider.Key.ID(), nil, []*record.Lease{withdrawal}); err != nil {
			n.T.Fatal(err)
		}
	}
}
