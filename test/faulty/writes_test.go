package faulty

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/fleet/fleettest"
	"github.com/wayfern/wayfern/lab/world"
)

// write is a valid write of one record by its provider, which a test case changes.
type write struct {
	network   *config.Network
	version   keyspace.Version
	content   world.Content
	multihash []byte
	provider  identity.Key
	// member is the key of another server of the network.
	member identity.Key

	writer     identity.Key
	credential *view.View
	entry      record.Entry
	lease      *record.Lease
}

func newWrite(network *config.Network, version keyspace.Version, content world.Content, member identity.Key) *write {
	w := &write{network: network, version: version, content: content, multihash: world.NewMultihash(content), provider: identity.GenerateKey(), member: member}
	w.writer = w.provider
	w.entry = world.GetScheme(version).NewEntry(network.ID, w.multihash, record.NewClaim(network.ID, w.provider, 1, w.multihash))
	w.signLease(network.RecordLifetime / 2)
	return w
}

// signLease replaces the lease with a later one.
func (w *write) signLease(lifetime time.Duration) {
	expiry := time.Now().Add(lifetime).UnixMilli()
	w.lease = &record.Lease{Sequence: uint64(expiry), Expiry: expiry, Serials: []record.SerialRange{{First: 1, Last: 1}}}
	w.lease.Sign(w.network.ID, w.provider)
}

func (w *write) newStore() *wire.Store {
	return &wire.Store{Context: wire.Context{Keyspace: w.version}, Credential: w.credential, Batch: record.NewBatch([]record.Record{{Entry: w.entry, Lease: w.lease, Deadline: w.network.GetIntentExpiry(time.Now())}})}
}

func (w *write) newRenewal() *wire.Extend {
	return &wire.Extend{Context: wire.Context{Keyspace: w.version}, Leases: []*record.Lease{w.lease}}
}

// send expects a failure with reason, or success if reason is 0. It returns the
// server's copies of the content afterwards.
func (w *write) send(t *testing.T, network *fleettest.Network, server *fleet.Node, request wire.Message, reason wire.FailureCode) []world.Copy {
	t.Helper()
	caller, err := network.NewCaller(w.writer)
	fleettest.RequireNoError(t, err)
	defer caller.Close()
	_, err = caller.Call(server.Endpoint, request)
	if failure, isFailure := errors.AsType[*wire.Failure](err); isFailure && failure.Reason != reason || !isFailure && (err != nil || reason != 0) {
		t.Fatalf("%T: expected failure code %d (0 is success), got %#v", request, reason, err)
	}
	copies, err := network.GetCopies([]world.CopyQuery{{Content: w.content, Keyspace: w.version, Servers: []world.NodeID{server.Spec.ID}}})
	fleettest.RequireNoError(t, err)
	return copies[0]
}

// writeCase changes a valid write, and names the failure that it should get.
type writeCase struct {
	name   string
	change func(*write)
	reason wire.FailureCode
}

// leaseCases apply to both a first write and a renewal.
var leaseCases = []writeCase{
	{"by the provider", func(*write) {}, 0},
	{"by a member", func(w *write) { w.writer = w.member }, 0},
	{"by a non-member", func(w *write) { w.writer = identity.GenerateKey() }, wire.FailureForbidden},
	{"by a non-member with an uncertified view", func(w *write) {
		w.writer = identity.GenerateKey()
		member := view.NewMember(identity.Endpoint{ID: w.writer.ID(), Address: w.network.Coordinators[0].Address}, 1)
		w.credential = &view.View{ID: view.ID{Keyspace: w.version, Epoch: 1 << 40}, Members: []view.Member{member}}
		w.credential.Certificate = identity.Certificate{{Signature: w.writer.Sign(w.credential.NewPreimage(w.network.ID))}}
	}, wire.FailureForbidden},
	{"lease extended by a member", func(w *write) { w.writer, w.lease.Expiry = w.member, w.lease.Expiry+1 }, wire.FailureInvalid},
	{"lease of another network", func(w *write) { w.lease.Sign(identity.NewNetworkID(), w.provider) }, wire.FailureInvalid},
	{"lease beyond the record lifetime", func(w *write) { w.signLease(2 * w.network.RecordLifetime) }, wire.FailureInvalid},
}

var entryCases = []writeCase{
	{"forged claim", func(w *write) { w.entry.Claim.Signature[0] ^= 1 }, wire.FailureInvalid},
	{"forged claim from a member", func(w *write) { w.writer, w.entry.Claim.Signature[0] = w.member, w.entry.Claim.Signature[0]^1 }, wire.FailureInvalid},
	{"claim for other content", func(w *write) {
		w.entry.Claim = record.NewClaim(w.network.ID, w.provider, 1, world.NewMultihash(w.content+1))
	}, wire.FailureInvalid},
	{"claim outside the lease", func(w *write) {
		w.entry = world.GetScheme(w.version).NewEntry(w.network.ID, w.multihash, record.NewClaim(w.network.ID, w.provider, 2, w.multihash))
	}, wire.FailureInvalid},
	{"cross-scheme entry", func(w *write) {
		w.entry = world.GetScheme(world.OldVersion+world.NewVersion-w.version).NewEntry(w.network.ID, w.multihash, w.entry.Claim)
	}, wire.FailureInvalid},
}

func TestServersRefuseInvalidWrites(t *testing.T) {
	t.Parallel()
	network, servers := startServers(t, fleettest.NewParameters())
	server, content := servers[0], world.Content(0)
	runCase := func(name string, test func(*testing.T, *write)) {
		for _, version := range []keyspace.Version{world.OldVersion, world.NewVersion} {
			content++
			t.Run(fmt.Sprintf("v%d/%s", version, name), func(t *testing.T) {
				test(t, newWrite(network.Network, version, content, servers[1].Spec.Key.NewKey()))
			})
		}
	}
	for _, c := range append(entryCases, leaseCases...) {
		runCase("store/"+c.name, func(t *testing.T, w *write) {
			c.change(w)
			if copies := w.send(t, network, server, w.newStore(), c.reason); (len(copies) == 1) != (c.reason == 0) {
				t.Errorf("expected a copy only after a valid write, got %v", copies)
			}
		})
	}
	for _, c := range leaseCases {
		runCase("renewal/"+c.name, func(t *testing.T, w *write) {
			w.send(t, network, server, w.newStore(), 0)
			expected := w.lease.GetExpiryTime()
			w.signLease(w.network.RecordLifetime)
			if c.change(w); w.writer.ID() == w.member.ID() { // members pass leases on only with records
				c.reason = wire.FailureForbidden
			}
			if c.reason == 0 {
				expected = w.lease.GetExpiryTime()
			}
			if copies := w.send(t, network, server, w.newRenewal(), c.reason); len(copies) != 1 || !copies[0].Expiry.Equal(expected) {
				t.Errorf("expected one copy that expires at %v, got %v", expected, copies)
			}
		})
	}
}
