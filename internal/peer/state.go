package peer

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
)

// maxSavedContactCount leaves some alive after a long time offline.
const maxSavedContactCount = 64

// savedState lets a peer restart without its bootstrap servers or coordinators.
type savedState struct {
	policy   *policy.Policy
	contacts []identity.Endpoint
}

func (s *savedState) Code(c *codec.Codec) {
	c.FormatVersion("peer state", 1)
	codec.Optional(c, &s.policy)
	codec.Slice(c, &s.contacts, maxSavedContactCount)
}

func (p *Peer) encodeState() []byte {
	contacts := p.Router.GetLiveContacts(keyspace.BaseVersion, keyspace.Prefix{})
	return codec.Encode(&savedState{p.Router.Directory.GetPolicy(), contacts[:min(len(contacts), maxSavedContactCount)]})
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
