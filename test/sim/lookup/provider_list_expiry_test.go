package lookup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// plantSerial puts a record of one fixed provider on every replica, and returns its expiry. Its address is its sequence.
func plantSerial(n *simtest.Network, version keyspace.Version, content []byte, serial, sequence uint64, lifetime time.Duration) time.Time {
	n.T.Helper()
	key := virtual.NewKey(60_000)
	lease := &record.Lease{Sequence: sequence, Expiry: n.Now().Add(lifetime).UnixMilli(), Serials: []record.SerialRange{{First: serial, Last: serial}}, Addresses: [][]byte{{byte(sequence)}}}
	lease.Sign(n.Config.ID, key)
	planted := record.NewRecord(simulation.GetScheme(version), n.Config.ID, content, record.NewClaim(n.Config.ID, key, serial, content), lease)
	for _, replica := range n.GetReplicas(version, content) {
		n.PutRecords(version, replica.Key.ID(), []record.Record{planted}, replica)
	}
	return lease.GetExpiryTime()
}

// The final lease of a withdrawn serial can be signed after the id has been provided again.
func TestProviderHasItsLatestExpiryAndNewestAddresses(t *testing.T) {
	t.Parallel()
	for name, version := range map[string]keyspace.Version{"direct": simtest.OldVersion, "bridged": simtest.NewVersion} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 10, 10)
			if version == simtest.NewVersion {
				n.MoveToNewOnly()
				n.MustExecute(policy.CommandStepBack)
				n.Run(3 * n.Config.MembershipLease)
			}
			content := n.NewContents(1)[0]
			expiry := plantSerial(n, version, content, 2, 1, 2*time.Minute)
			plantSerial(n, version, content, 1, 2, time.Minute)
			if providers := n.ExpectOutcome(n.OldClient, content, lookup.Found).Providers; len(providers) != 1 || !providers[0].Expiry.Equal(expiry) || providers[0].Addresses[0][0] != 2 {
				t.Errorf("the providers are %+v, expected one with the address 2 and the expiry %v", providers, expiry)
			}
		})
	}
}

// The replies of three replicas arrive after the expiry of a lease that all have sent.
func TestCompleteListHasAProviderThatIsRenewedDuringTheLookup(t *testing.T) {
	const lifetime = 200 * time.Millisecond
	n := simtest.NewNetwork(t, 8, 0)
	content := n.Store(n.OldClient, 1)[0]
	n.ExpectAbsent(n.NewContents(10), n.OldClient)
	plantSerial(n, simtest.OldVersion, content, 1, 2, lifetime)
	n.AfterFunc(lifetime*9/10, func() { plantSerial(n, simtest.OldVersion, content, 1, 3, time.Minute) })
	distant, resumeTime := n.GetServers()[:3], n.Elapsed()+lifetime+time.Millisecond
	n.Link = func(from, _ identity.Endpoint) (time.Duration, bool) {
		if slices.ContainsFunc(distant, func(server *simulation.Node) bool { return server.Endpoint == from }) {
			return max(resumeTime-n.Elapsed(), time.Millisecond), true
		}
		return time.Millisecond, true
	}
	if result := n.ExpectOutcome(n.OldClient, content, lookup.Found); len(result.Providers) != 2 && !result.IsPartial {
		t.Errorf("the lookup returned %d of 2 providers, and IsPartial is %t", len(result.Providers), result.IsPartial)
	}
}
