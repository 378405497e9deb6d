package faulty

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/lab/faulty"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/fleet/fleettest"
	"github.com/wayfern/wayfern/lab/world"
)

const (
	// contentCount is the contents of each kind.
	contentCount = 4
	// toleratedCount is the replicas that an absence quorum may omit.
	toleratedCount = quorum.SpareCount
	// majorityCount is 60% of a replica set.
	majorityCount = 12
	// shortTimeout bounds a lookup that is allowed to end UNAVAILABLE.
	shortTimeout = 2 * time.Second
)

// fixture is a network with stored records.
type fixture struct {
	*fleettest.Network
	servers []*fleet.Node
	// providers has the provider of each content, or nil for an absent one.
	providers []*fleet.Node
}

// store has provider announce the next contentCount contents.
func (f *fixture) store(t *testing.T, provider *fleet.Node) {
	t.Helper()
	fleettest.Store(t, provider, fleettest.NewContents(len(f.providers), contentCount))
	f.providers = append(f.providers, slices.Repeat([]*fleet.Node{provider}, contentCount)...)
}

func newEmptyFixture(t *testing.T, parameters config.Parameters) *fixture {
	t.Helper()
	f := &fixture{providers: make([]*fleet.Node, contentCount)}
	f.Network, f.servers = startServers(t, parameters)
	return f
}

// newServeBothFixture has records of an old and a new provider.
func newServeBothFixture(t *testing.T) *fixture {
	t.Helper()
	f := newEmptyFixture(t, fleettest.NewParameters())
	for _, provider := range f.startClients(t) {
		f.store(t, provider)
	}
	return f
}

// newSteppedBackFixture has records from new-only, which v1 lacks. A new reader
// depends on its v2 search for them, and an old reader on the bridges.
func newSteppedBackFixture(t *testing.T) *fixture {
	t.Helper()
	parameters := fleettest.NewParameters()
	parameters.StartHeld = false
	f := newEmptyFixture(t, parameters)
	provider := f.StartNodes(t, config.RoleClient, 1, 1)[0]
	waitUntilRequired := func(expected keyspace.Versions) {
		fleettest.WaitUntil(t, fleettest.Timeout, func() error {
			status, err := f.Operator.GetNetworkStatus()
			if err == nil && (status.InstalledPolicy.Required != expected || (status.InstalledPolicy.MinReadVersion == world.OldVersion) != expected.Contains(world.OldVersion)) {
				err = fmt.Errorf("expected a policy that requires and serves keyspaces %v, got %+v", expected.List(), status.InstalledPolicy)
			}
			return err
		})
	}
	waitUntilRequired(keyspace.NewVersions(world.NewVersion))
	f.store(t, provider)
	fleettest.RequireNoError(t, provider.Stop(world.StopCrash))
	fleettest.RequireNoError(t, f.Operator.Execute(policy.CommandHold))
	fleettest.RequireNoError(t, f.Operator.Execute(policy.CommandStepBack))
	fleettest.RequireNoError(t, f.Operator.Execute(policy.CommandResumeOldWrites))
	waitUntilRequired(keyspace.NewVersions(world.OldVersion, world.NewVersion))
	copies, err := f.GetCopies([]world.CopyQuery{{Content: contentCount, Keyspace: world.OldVersion, Servers: getIDs(f.servers)}})
	if err != nil || len(copies[0]) > 0 {
		t.Fatalf("expected no v1 copy of a record from new-only, got %v and error %v", copies, err)
	}
	return f
}

// startClients starts a ready client of each version, for the duration of the test.
func (f *fixture) startClients(t *testing.T) []*fleet.Node {
	t.Helper()
	clients := f.StartNodes(t, config.RoleClient, 2, 1)
	t.Cleanup(func() {
		for _, client := range clients {
			fleettest.RequireNoError(t, client.Stop(world.StopCrash))
		}
	})
	fleettest.WaitUntilReady(t, fleettest.Timeout, clients...)
	return clients
}

// setBehavior also tells the servers every content, so that they can forge its records in v2.
func (f *fixture) setBehavior(t *testing.T, servers []*fleet.Node, behavior faulty.Behavior) {
	t.Helper()
	for _, server := range servers {
		fleettest.RequireNoError(t, server.AddContents(fleettest.NewContents(0, len(f.providers))))
		fleettest.RequireNoError(t, server.SetConditions(world.Conditions{Behavior: world.Behavior(behavior)}))
	}
}

// checkLookups has each reader look up every content. Unless expectsProof, an
// absent content may end UNAVAILABLE.
func (f *fixture) checkLookups(t *testing.T, readers []*fleet.Node, expectsProof bool) {
	t.Helper()
	contents := fleettest.NewContents(0, len(f.providers))
	fleettest.RequireNoError(t, fleettest.ForEach(len(readers)*len(contents), func(index int) error {
		reader, content := readers[index/len(contents)], contents[index%len(contents)]
		if expectsProof || f.providers[content] != nil {
			_, err := fleettest.CheckLookup(reader, content, f.providers[content])
			return err
		}
		result, err := reader.Find(content, world.FindOptions{Timeout: shortTimeout})
		if err == nil && (result.Outcome != lookup.NotFound && result.Outcome != lookup.Unavailable || !result.FirstProviderTime.IsZero()) {
			err = fmt.Errorf("lookup of absent content %d by a version %d reader: expected NOT_FOUND or UNAVAILABLE, got %+v", content, reader.Spec.Version, result)
		}
		return err
	}))
}

// restoreServers ends all faults, and waits for the servers that lost their leases.
func (f *fixture) restoreServers(t *testing.T) {
	t.Helper()
	f.setBehavior(t, f.servers, faulty.Honest)
	fleettest.WaitUntilReady(t, fleettest.Timeout, f.servers...)
}

func (f *fixture) testBehavior(t *testing.T, behavior faulty.Behavior) {
	// With these behaviors a server still answers in full for an absent key.
	keepsAuthority := slices.Contains([]faulty.Behavior{faulty.ForgedClaims, faulty.ForgedLeases, faulty.ExpiredRecords, faulty.WrongContent, faulty.CrossScheme}, behavior)
	f.restoreServers(t)
	readers := f.startClients(t)
	initialCount := f.countFalseReplies(t)
	f.setBehavior(t, f.servers[:toleratedCount], behavior)
	f.checkLookups(t, readers, true)

	f.setBehavior(t, f.servers[:majorityCount], behavior)
	// The added readers take their contacts, views and policy from the faulty network.
	readers = append(readers, f.startClients(t)...)
	f.checkLookups(t, readers, keepsAuthority)

	for _, reader := range readers {
		if status, err := reader.GetStatus(); err != nil || status.Policy.MinReadVersion != world.OldVersion {
			t.Errorf("node %d: expected a policy that serves old readers, got %+v and error %v", reader.Spec.ID, status.Policy, err)
		}
	}
	if f.countFalseReplies(t) == initialCount {
		t.Error("expected the faulty servers to have falsified replies, got none")
	}
}

// countFalseReplies sums over all servers, because readers ask only a few for contacts.
func (f *fixture) countFalseReplies(t *testing.T) (total int) {
	t.Helper()
	for _, server := range f.servers {
		count, err := server.GetFalseReplyCount()
		fleettest.RequireNoError(t, err)
		total += count
	}
	return total
}

func TestReadersFindOnlyAuthenticRecordsAmongFaultyReplicas(t *testing.T) {
	t.Parallel()
	for name, newFixture := range map[string]func(*testing.T) *fixture{"serve-both": newServeBothFixture, "stepped back": newSteppedBackFixture} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			for _, behavior := range append(faulty.ListReplyBehaviors(), faulty.BadReplies, faulty.Mute, faulty.PingOnly) {
				t.Run(string(behavior), func(t *testing.T) { f.testBehavior(t, behavior) })
			}
		})
	}
}

func TestRefusalByEveryReplicaNeedsSignedPolicy(t *testing.T) {
	t.Parallel()
	f := newServeBothFixture(t)
	readers := f.startClients(t)
	for _, behavior := range []faulty.Behavior{faulty.UnsignedRefusal, faulty.UncertifiedPolicies} {
		f.setBehavior(t, f.servers, behavior)
		for _, reader := range readers {
			if result, err := reader.Find(contentCount, world.FindOptions{Timeout: shortTimeout}); err != nil || result.Outcome != lookup.Unavailable {
				t.Errorf("%s, version %d reader: expected UNAVAILABLE, got %+v and error %v", behavior, reader.Spec.Version, result.Result, err)
			}
		}
		f.restoreServers(t)
		f.checkLookups(t, readers, true)
	}
}
