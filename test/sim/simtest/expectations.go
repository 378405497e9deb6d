package simtest

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

// ExpectOutcome ends the test unless a lookup has one of the expected outcomes.
func (n *Network) ExpectOutcome(reader *simulation.Node, content []byte, expected ...lookup.Outcome) lookup.Result {
	n.T.Helper()
	result := reader.Find(content)
	if !slices.Contains(expected, result.Outcome) {
		n.T.Fatalf("lookup by %s at %v: expected %v, got %s (%s)", reader.Name, n.Elapsed(), expected, result.Outcome, result.Reason)
	}
	return result
}

// ExpectFound expects each reader, by default both clients, to find exactly provider.
func (n *Network) ExpectFound(contents [][]byte, provider *simulation.Node, readers ...*simulation.Node) {
	n.T.Helper()
	if len(readers) == 0 {
		readers = []*simulation.Node{n.OldClient, n.NewClient}
	}
	for _, reader := range readers {
		for _, content := range contents {
			providers := n.ExpectOutcome(reader, content, lookup.Found).Providers
			if len(providers) != 1 || providers[0].ID != provider.Key.ID() || !bytes.Equal(providers[0].Addresses[0], provider.GetProviderAddress()) {
				n.T.Fatalf("lookup by %s: expected provider %s, got %+v", reader.Name, provider.Key.ID(), providers)
			}
		}
	}
}

// ExpectAbsent is ExpectNotFound for contents that filters do not rule out, so it needs an absence quorum and no hold.
func (n *Network) ExpectAbsent(contents [][]byte, readers ...*simulation.Node) {
	n.T.Helper()
	n.ExpectNotFound(n.PlantIntents(contents), readers...)
}

// ExpectNotFound expects NOT_FOUND from each reader, by default both clients.
func (n *Network) ExpectNotFound(contents [][]byte, readers ...*simulation.Node) {
	n.T.Helper()
	if len(readers) == 0 {
		readers = []*simulation.Node{n.OldClient, n.NewClient}
	}
	for _, reader := range readers {
		for _, content := range contents {
			n.ExpectOutcome(reader, content, lookup.NotFound)
		}
	}
}

// ExpectHolders expects the records on all their replicas, and handed off by every other holder.
func (n *Network) ExpectHolders(version keyspace.Version, contents [][]byte) {
	n.T.Helper()
	for _, content := range contents {
		holders := slices.DeleteFunc(n.GetHolders(version, content), func(holder *simulation.Node) bool {
			return holder.Peer.GetHolder(version).Member.GetRetainedKeys().Contains(simulation.GetScheme(version).Locate(content))
		})
		if replicas := n.GetReplicas(version, content); !slices.Equal(holders, replicas) {
			n.T.Fatalf("keyspace %d at %v: expected the %d closest servers to hold the record, got %d holders", version, n.Elapsed(), len(replicas), len(holders))
		}
	}
}

// CountLapsed returns how many of contents have no unexpired record on any server.
func (n *Network) CountLapsed(version keyspace.Version, contents [][]byte) (lapsedCount int) {
	isLive := map[keyspace.Position]bool{}
	for _, server := range n.GetServers() {
		if err := server.Disk.Stores[version].Scan(record.Range{}, n.Now().UnixMilli(), func(r *record.Record) bool {
			isLive[r.Position] = true
			return true
		}); err != nil {
			n.T.Fatal(err)
		}
	}
	for _, content := range contents {
		if !isLive[simulation.GetScheme(version).Locate(content)] {
			lapsedCount++
		}
	}
	return lapsedCount
}

// ExpectOutcomeOrReport fails t, without ending it, unless result has the expected outcome.
func ExpectOutcomeOrReport(t testing.TB, result lookup.Result, expected lookup.Outcome) {
	t.Helper()
	if result.Outcome != expected {
		t.Errorf("the lookup ended %s (%s), expected %s", result.Outcome, result.Reason, expected)
	}
}

// CountExposures runs action and counts, by type, the messages that contain the
// digest of any content from NewContents.
func (n *Network) CountExposures(action func()) map[string]int {
	counts := map[string]int{}
	var contents [][]byte
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, encoded []byte) {
		for len(contents) < n.ContentCount {
			contents = append(contents, simulation.NewContent(len(contents)+1))
		}
		if slices.ContainsFunc(contents, func(content []byte) bool { return bytes.Contains(encoded, content[2:]) }) {
			counts[fmt.Sprintf("%T", message)]++
		}
	}
	action()
	n.Run(time.Second)
	n.Observe = nil
	return counts
}

// ExpectAddress expects the new client to get only address for each of contents.
func (n *Network) ExpectAddress(contents [][]byte, address []byte) {
	n.T.Helper()
	for _, content := range contents {
		if providers := n.ExpectOutcome(n.NewClient, content, lookup.Found).Providers; !slices.EqualFunc(providers[0].Addresses, [][]byte{address}, bytes.Equal) {
			n.T.Fatalf("the lookup at %v returned the addresses %x, expected %x", n.Elapsed(), providers[0].Addresses, address)
		}
	}
}

// GetStoredExpiry returns the time until which 3 servers hold a record of content in version.
func (n *Network) GetStoredExpiry(version keyspace.Version, content []byte) time.Time {
	expiries := make([]time.Time, 3)
	for _, server := range n.GetServers() {
		if records := server.GetRecords(version, content); len(records) > 0 {
			expiries = append(expiries, records[0].Lease.GetExpiryTime())
		}
	}
	slices.SortFunc(expiries, time.Time.Compare)
	return expiries[len(expiries)-3]
}

// GetFindableExpiry returns the time until which content is in every keyspace that
// can prove its absence alone or, without such a keyspace, in any.
func (n *Network) GetFindableExpiry(content []byte) time.Time {
	current := n.GetServerPolicy()
	versions, choose := current.Complete, slices.MinFunc[[]time.Time]
	if versions == 0 {
		versions, choose = current.Populated, slices.MaxFunc[[]time.Time]
	}
	var expiries []time.Time
	for _, version := range versions.List() {
		expiries = append(expiries, n.GetStoredExpiry(version, content))
	}
	return choose(expiries, time.Time.Compare)
}

// ExpectFindableFor expects contents to stay findable while the network runs for duration.
func (n *Network) ExpectFindableFor(duration time.Duration, contents [][]byte) {
	n.T.Helper()
	for end := n.Elapsed() + duration; n.Elapsed() < end; n.Run(time.Second) {
		for index, content := range contents {
			if !n.GetFindableExpiry(content).After(n.Now()) {
				n.T.Fatalf("id %d of %d is not findable at %v under %s", index, len(contents), n.Elapsed(), n.DescribePolicy())
			}
		}
	}
}

// ExpectNoExposure expects an announce of a new id by provider to reveal no multihash.
func (n *Network) ExpectNoExposure(provider *simulation.Node) {
	n.T.Helper()
	if counts := n.CountExposures(func() {
		// Servers go on repairing the v1 records that they had before.
		content, observe := n.NewContents(1)[0], n.Observe
		n.Observe = func(from, to identity.Endpoint, message wire.Message, encoded []byte) {
			if from.Address == provider.Endpoint.Address || bytes.Contains(encoded, content[2:]) {
				observe(from, to, message, encoded)
			}
		}
		if _, err := provider.Provide(content); err != nil {
			n.T.Fatal(err)
		}
	}); len(counts) > 0 {
		n.T.Errorf("messages of %s with a multihash: %v", provider.Name, counts)
	}
}
