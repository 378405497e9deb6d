package peer

import (
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
)

// maxSavedContactCount leaves some alive after a long time offline.
const maxSavedContactCount = 64

// These are the numbers of the codec.Extensions of savedState. Earlier releases skip only
// an even one below revisionsExtension.
const (
	networkExtension   = 52
	revisionsExtension = 53
)

// savedNetworkID is the network whose process wrote a savedState.
type savedNetworkID identity.NetworkID

func (id *savedNetworkID) Code(c *codec.Codec) { c.Fixed(id[:]) }

// savedState lets a peer restart without its bootstrap servers or coordinators.
type savedState struct {
	policy   *policy.Policy
	contacts []identity.Endpoint
	// network is nil in the states of earlier releases.
	network *savedNetworkID
	// revisions is nil in the state of the first release.
	revisions *config.Revisions
}

func (s *savedState) Code(c *codec.Codec) {
	c.FormatVersion("peer state", 1)
	codec.Optional(c, &s.policy)
	codec.Slice(c, &s.contacts, maxSavedContactCount)
	codec.Extension(c, networkExtension, &s.network)
	codec.Extension(c, revisionsExtension, &s.revisions)
}

// hasPolicyOf reports whether s has a policy of network, whose coordinators may all have been
// replaced since. A state without a network id shows it by a signature, which covers that id.
func (s *savedState) hasPolicyOf(network *config.Network) bool {
	switch {
	case s.policy == nil:
		return false
	case s.network != nil:
		return identity.NetworkID(*s.network) == network.ID
	}
	preimage := s.policy.NewPreimage(network.ID)
	hasSigner := func(revision *config.Revision) bool {
		var committee identity.Committee
		for _, coordinator := range revision.Coordinators {
			committee = append(committee, coordinator.Endpoint)
		}
		return committee.HasSigner(preimage, s.policy.Certificate) || committee.HasSigner(revision.NewPreimage(network.ID), revision.Certificate)
	}
	return network.Coordinators.HasSigner(preimage, s.policy.Certificate) || s.revisions != nil && slices.ContainsFunc(*s.revisions, hasSigner)
}

// findNetwork returns network as the latest saved revision overrides it, or nil.
func (s *savedState) findNetwork(network *config.Network) *config.Network {
	if s.revisions == nil || len(*s.revisions) == 0 || !s.hasPolicyOf(network) {
		return nil
	}
	former, err := s.revisions.GetLatest().Override(network)
	if err != nil {
		return nil
	}
	return former
}

func (p *Peer) encodeState() []byte {
	contacts := p.Router.GetLiveContacts(keyspace.BaseVersion, keyspace.Prefix{})
	return codec.Encode(&savedState{
		policy: p.Router.Directory.GetPolicy(), contacts: contacts[:min(len(contacts), maxSavedContactCount)],
		network: new(savedNetworkID(p.config.Network.ID)), revisions: new(p.Router.Directory.Configuration.GetChain().GetRevisions()),
	})
}

func (p *Peer) saveState() {
	if len(p.Router.GetLiveContacts(keyspace.BaseVersion, keyspace.Prefix{})) == 0 {
		return // keep the contacts from before the outage
	}
	p.saver.Save(func(err error) {
		if err != nil {
			p.config.Logger.Warn("cannot save the policy and contacts", "error", err)
		}
	})
}
