package config

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
)

// signedNetwork issues the revisions of a network with three coordinators.
type signedNetwork struct {
	t         *testing.T
	file      *Network
	keys      []identity.Key
	revisions Revisions
}

func newSignedNetwork(t *testing.T) *signedNetwork {
	n := &signedNetwork{t: t, file: &Network{ID: identity.NewNetworkID(), Parameters: NewProductionParameters()}}
	for index := range 3 {
		n.keys = append(n.keys, identity.GenerateKey())
		n.file.Coordinators = append(n.file.Coordinators, identity.Endpoint{ID: n.keys[index].ID(), Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(1+index))})
	}
	n.revisions = Revisions{n.sign(NewFirstRevision(n.file), n.keys, 0, 1)}
	return n
}

func (n *signedNetwork) sign(r *Revision, keys []identity.Key, indexes ...int) *Revision {
	for _, index := range indexes {
		r.Certificate = append(r.Certificate, identity.Endorsement{Index: index, Signature: keys[index].Sign(r.NewPreimage(n.file.ID))})
	}
	return r
}

func (n *signedNetwork) commit(change Change, signerIndexes ...int) {
	next, err := change.Apply(n.revisions.GetLatest(), n.file, time.Unix(0, 0), time.Minute)
	if err != nil {
		n.t.Fatal(err)
	}
	n.revisions = n.revisions.Extend(n.sign(next, n.keys, signerIndexes...))
}

func (n *signedNetwork) replaceKey(index int) {
	key, replaced := identity.GenerateKey(), n.keys[index].ID()
	replacement := &NamedEndpoint{Endpoint: identity.Endpoint{ID: key.ID(), Address: n.file.Coordinators[index].Address}}
	n.commit(Change{Replaced: replaced, Replacement: replacement}, slices.Delete([]int{0, 1, 2}, index, index+1)...)
	n.keys[index] = key
}

func TestChainNeedsEveryReplacementAndNoRetiredKey(t *testing.T) {
	n := newSignedNetwork(t)
	retiredKeys := slices.Clone(n.keys)
	for index := range 3 {
		n.commit(Change{Parameters: []Parameter{{"dwell", "1h"}}}, 0, 1)
		n.replaceKey(index)
	}
	n.commit(Change{Parameters: []Parameter{{"dwell", "2h"}}}, 1, 2)
	if NewChain(n.file).Follow(n.revisions[1:]) {
		t.Error("the chain was followed without its first replacement")
	}
	chain := NewChain(n.file)
	if !chain.Follow(n.revisions) || chain.GetNetwork().Dwell != 2*time.Hour || len(chain.GetRevisions()) != 4 || chain.GetRevisions().GetSequence() != 8 {
		t.Fatalf("the chain has %d revisions and the network %+v", len(chain.GetRevisions()), chain.GetNetwork())
	}
	forged := n.sign(n.revisions.GetLatest().NewSuccessor(), retiredKeys, 0, 1)
	if chain.Follow(Revisions{forged}) || chain.Follow(n.revisions[:3]) {
		t.Error("the chain followed retired keys or an earlier revision")
	}

	// A peer with a later file can still lead peers with the first one.
	later := NewChain(chain.GetNetwork())
	if later.Follow(n.revisions[:3]) || !later.Follow(n.revisions) || !NewChain(n.file).Follow(later.GetRevisions()) || len(later.ListOverrides()) > 0 {
		t.Errorf("from the last file, the chain has %d revisions and the overrides %q", len(later.GetRevisions()), later.ListOverrides())
	}
}

func TestNoSequenceOfChangesShortensAPromise(t *testing.T) {
	n := newSignedNetwork(t)
	for _, parameter := range []Parameter{{"record_lifetime", "1h"}, {"write_grace", "1m"}, {"record_lifetime", "2h"}, {"membership_lease", "5s"}, {"clock_tolerance", "1s"}} {
		n.commit(Change{Parameters: []Parameter{parameter}}, 0, 1)
		network, err := n.revisions.GetLatest().Override(n.file)
		if err != nil {
			t.Fatal(err)
		}
		widened := n.revisions.GetLatest().Retained.Widen(network.Parameters)
		if widened.GetHorizon() < n.file.GetHorizon() || widened.GetLeaseBound() < n.file.GetLeaseBound() || widened.WriteGrace < n.file.WriteGrace ||
			network.GetMaxExpiry(time.Unix(0, 0)).Before(time.Unix(0, 0).Add(n.file.GetHorizon())) {
			t.Errorf("after %s the coordinators use %+v, and servers accept expiries until %v", parameter, widened, network.GetMaxExpiry(time.Unix(0, 0)))
		}
	}
}

func TestEndpointsHaveAnAddressOrAHostName(t *testing.T) {
	id := identity.GenerateKey().ID().String() + "@"
	for text, expected := range map[string]string{
		"Coordinator-1.Example.test:4100": "coordinator-1.example.test:4100", "localhost:1": "localhost:1", "[::1]:4100": "[::1]:4100",
		"192.0.2.300:4100": "", "example.test": "", "example.test:0": "", "example.test:65536": "", "a b:1": "", "http://example.test:1": "", ":1": "",
	} {
		if parsed, err := ParseNamedEndpoint(id + text); (err == nil) != (expected != "") || err == nil && parsed.String() != id+expected {
			t.Errorf("ParseNamedEndpoint(%q) = %s, %v, expected %q", text, parsed, err, expected)
		}
	}
}
