package peer

import (
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/store"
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

// stateWriter syncs a savedState only if its network or its revisions have changed, since those say
// whom the peer trusts. With an earlier policy and earlier contacts, it starts as if it had stopped earlier.
type stateWriter struct {
	store.Cache
	// sequence is that of the latest revision in the state being saved. A store.Saver runs one save at a time.
	sequence uint64
	// syncedSequence is nil until a state of this network is durable.
	syncedSequence *uint64
}

func newStateWriter(cache store.Cache, saved *savedState, network *config.Network) *stateWriter {
	w := &stateWriter{Cache: cache}
	if saved.network != nil && identity.NetworkID(*saved.network) == network.ID && saved.revisions != nil {
		w.syncedSequence = new(saved.revisions.GetSequence())
	}
	return w
}

// SaveState implements store.State, but is durable only as far as the revisions.
func (w *stateWriter) SaveState(state []byte) error {
	if w.syncedSequence != nil && *w.syncedSequence == w.sequence {
		return w.SaveUnsynced(state)
	}
	err := w.Cache.SaveState(state)
	if w.syncedSequence = nil; err == nil {
		w.syncedSequence = new(w.sequence)
	}
	return err
}

// newSaver takes the state that the peer has started with.
func (p *Peer) newSaver(offload func(work, done func()), saved *savedState) *store.Saver {
	writer := newStateWriter(p.config.State, saved, p.config.Network)
	return store.NewSaver(offload, writer, func() []byte {
		writer.sequence = p.Router.Directory.Configuration.GetSequence()
		return p.encodeState()
	})
}

func (p *Peer) encodeState() []byte {
	return codec.Encode(&savedState{
		policy: p.Router.Directory.GetPolicy(), contacts: p.Router.ListFastestContacts(maxSavedContactCount),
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
