package peer

import (
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/relay"
	"github.com/wayfern/wayfern/internal/routing"
)

// NewFinderFactory returns a function that starts a finder on another host, from
// this peer's present revision, policy and contacts, and a copy of the network file.
// The finder shares only the peer's later policies, and is not part of the census.
func (p *Peer) NewFinderFactory() func(host.Host, *config.Network, identity.PeerID) *lookup.Finder {
	revisions, schemes, versions := p.Router.Directory.Configuration.GetChain().GetRevisions(), p.config.Software.Schemes, p.Router.GetSelf().Versions
	policy, contacts := p.Router.Directory.GetPolicy(), p.Router.ListFastestContacts(maxSavedContactCount)
	source := p.Router.Directory
	return func(h host.Host, network *config.Network, id identity.PeerID) *lookup.Finder {
		directory := membership.NewDirectory(network)
		directory.Configuration.Adopt(revisions)
		directory.RestorePolicy(policy)
		relays := relay.NewHost(h, network, id)
		router := routing.NewRouter(routing.Config{
			Host: relays, Network: network, Directory: directory, Client: membership.NewClient(relays, &network.Coordinators),
			Self: identity.Contact{Endpoint: identity.Endpoint{ID: id}, Versions: versions}, SavedContacts: contacts,
		})
		relays.Topology = router
		return &lookup.Finder{Schemes: schemes, Router: router, PolicySource: source}
	}
}

// CountLookups adds lookups that such finders ran to this peer's next heartbeat.
func (p *Peer) CountLookups(count uint64) { p.heartbeat.lookupCount += count }
