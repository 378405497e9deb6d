package peer

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
)

// maxSavedContactCount leaves some alive after a long time offline.
const maxSavedContactCount = 64

// revisionsExtension is the codec.Extension of savedState that has the revisions.
const revisionsExtension = 53

// savedState lets a peer restart without its bootstrap servers or coordinators.
type savedState struct {
	policy   *policy.Policy
	contacts []identity.Endpoint
	// revisions is nil in the state of the first release.
	revisions *config.Revisions
}

func (s *savedState) Code(c *codec.Codec) {
	c.FormatVersion("peer state", 1)
	codec.Optional(c, &s.policy)
	codec.Slice(c, &s.contacts, maxSavedContactCount)
	codec.Extension(c, revisionsExtension, &s.revisions)
}

func (p *Peer) encodeState() []byte {
	contacts := p.Router.GetLiveContacts(keyspace.BaseVersion, keyspace.Prefix{})
	return codec.Encode(&savedState{p.Router.Directory.GetPolicy(), contacts[:min(len(contacts), maxSavedContactCount)], new(p.Router.Directory.Configuration.GetChain().GetRevisions())})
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
