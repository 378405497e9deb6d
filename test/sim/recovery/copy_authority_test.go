package recovery_test

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// newListRequest asks for the first page of a server's records.
func newListRequest(n *simtest.Network, credential *view.View) *wire.Reconcile {
	return &wire.Reconcile{
		Context: wire.Context{Keyspace: simtest.OldVersion}, Credential: credential, Keys: keyspace.FullSet(),
		Cutoff: n.Now().UnixMilli(), NeedsRecords: true, Parts: []wire.Part{{IsListed: true}},
	}
}

func isForbidden(err error) bool {
	failure, isFailure := errors.AsType[*wire.Failure](err)
	return isFailure && failure.Reason == wire.FailureForbidden
}

// addUnlistedServer starts a server that every routing table accepts, and that
// coordinators refuse, given a MaxServersPerSubnet of 1.
func addUnlistedServer(n *simtest.Network) *simulation.Node {
	n.T.Helper()
	listed, unlisted := n.GetServers()[0], n.AddPeer(config.RoleServer, simtest.OldVersion)
	unlisted.Crash()
	unlisted.Endpoint.Address = netip.AddrPortFrom(listed.Endpoint.Address.Addr(), listed.Endpoint.Address.Port()+1)
	unlisted.Start()
	if !n.WaitUntil(time.Minute, func() bool { return listed.Peer.Router.HasContact(simtest.OldVersion, unlisted.Endpoint.ID) }) {
		n.T.Fatal("the unlisted server entered no routing table")
	}
	return unlisted
}

func TestUnlistedServerGetsNoRecordWhileCoordinatorsWork(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 0, func(p *config.Parameters) { p.MaxServersPerSubnet = 1 })
	servers := n.GetServers()
	n.Store(n.OldClient, 20)
	unlisted := addUnlistedServer(n)
	if reply, err := n.SendRequest(unlisted, servers[0], newListRequest(n, nil)); !isForbidden(err) {
		t.Errorf("Reconcile returned %T and error %v, expected FailureForbidden", reply, err)
	}
	// A member that stays listed although nobody's probes reach it makes repair go by the routing table.
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		return time.Millisecond, from != servers[1].Endpoint || slices.Contains(n.Config.Coordinators, to)
	}
	n.Run(3 * n.Config.RepairInterval)
	if count := countEntries([]*simulation.Node{unlisted}); count != 0 || unlisted.Peer.GetHolder(simtest.OldVersion).Member.GetCredential() != nil {
		t.Errorf("the server has %d records and status %+v, expected none and no membership", count, unlisted.Peer.GetStatus())
	}
}

func TestUnlistedServerCopiesOnlyItsOwnKeysWithoutCoordinators(t *testing.T) {
	n := simtest.NewNetwork(t, 35, 0, func(p *config.Parameters) { p.MaxServersPerSubnet = 1 })
	source := n.GetServers()[0]
	n.Store(n.OldClient, 200)
	unlisted := addUnlistedServer(n)
	simtest.Crash(n.Coordinators...)
	n.Run(2 * n.Config.MembershipLease)
	reply, err := n.SendRequest(unlisted, source, newListRequest(n, nil))
	if err != nil || len(reply.(*wire.ReconcileReply).Batch.Entries) == 0 {
		t.Fatalf("Reconcile returned %+v and error %v, expected records", reply, err)
	}
	for _, entry := range reply.(*wire.ReconcileReply).Batch.Entries {
		if !slices.Contains(n.GetReplicas(simtest.OldVersion, entry.Key), unlisted) {
			t.Fatalf("the reply has key %x, of which the caller is not among the 20 closest servers", entry.Key)
		}
	}
}

func TestCredentialExpiresWithTheHorizon(t *testing.T) {
	for name, hasCoordinators := range map[string]bool{"leased": true, "coordinators down": false} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 10, 0, func(p *config.Parameters) { *p = config.NewDevelopmentParameters(time.Minute) })
			target, removed := n.GetServers()[0], n.GetServers()[1]
			n.Run(2 * n.Config.GetHorizon()) // so that the last view of removed began before the horizon
			credential := removed.Peer.GetHolder(simtest.OldVersion).Member.GetCredential()
			n.Stop(removed)
			caller := n.AddPeerWithKey(config.RoleClient, simtest.OldVersion, removed.Key)
			getErrors := func() (errs [2]error) {
				records := newRecords(n, 1)
				records[0].Lease.Expiry = n.Now().Add(n.Config.RecordLifetime).UnixMilli()
				records[0].Lease.Sign(n.Config.ID, n.Peers[len(n.Peers)-1].Key)
				_, errs[0] = n.SendRequest(caller, target, newListRequest(n, credential))
				_, errs[1] = n.SendRequest(caller, target, &wire.Store{Context: wire.Context{Keyspace: simtest.OldVersion}, Credential: credential, Batch: record.NewBatch(records)})
				return errs
			}
			if errs := getErrors(); errs != [2]error{} {
				t.Fatalf("just after the removal Reconcile and Store returned errors %v, expected none", errs)
			}
			member := target.Peer.GetHolder(simtest.OldVersion).Member
			if !n.WaitUntil(2*n.Config.GetHorizon(), func() bool { return member.GetHorizon() >= member.GetView().Epoch }) {
				t.Fatal("the horizon has not passed the removal")
			}
			if !hasCoordinators {
				simtest.Crash(n.Coordinators...)
				n.Run(2 * n.Config.MembershipLease)
			}
			if errs := getErrors(); !isForbidden(errs[0]) || !isForbidden(errs[1]) {
				t.Errorf("H after the removal Reconcile and Store returned errors %v, expected FailureForbidden", errs)
			}
		})
	}
}
