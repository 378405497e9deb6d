package coordinator

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxNeededCount is a view and a policy.
const maxNeededCount = 2

// decision is the leader's answer to a renewal. It only names the view and the
// policy of a grant, and the coordinator that holds the server's session adds
// them from its own roster. Both pointers are nil while a join waits for an epoch.
type decision struct {
	failure *wire.Failure
	grant   *wire.Grant
	// needed is what grant lacks. It exists in the epoch of grant.
	needed []subject
}

// nestedGrant lacks the extensions, which the coordinator that sends it adds from its own roster.
type nestedGrant wire.Grant

func (g *nestedGrant) Code(c *codec.Codec) { (*wire.Grant)(g).CodeFields(c) }

func (d *decision) Code(c *codec.Codec) {
	codec.Optional(c, &d.failure)
	grant := (*nestedGrant)(d.grant)
	codec.Optional(c, &grant)
	d.grant = (*wire.Grant)(grant)
	codec.Slice(c, &d.needed, maxNeededCount)
}

// sendDecision replies with the failure of d, or with its grant once that is complete.
func (c *Coordinator) sendDecision(d *decision, reply func(wire.Message)) {
	if d.failure != nil {
		reply(d.failure)
		return
	}
	if end := c.roster.GetFilterSuspensionEnd(); end > d.grant.Epoch {
		d.grant.FilterSuspension = &wire.FilterSuspension{End: end}
	}
	if len(d.needed) == 0 {
		reply(d.grant)
		return
	}
	grant, needed := d.grant, make([]*certification, len(d.needed))
	for i, s := range d.needed {
		needed[i] = c.certify(s, grant.Epoch)
	}
	replyWhenCertified(needed, reply, func() wire.Message {
		for _, certified := range needed {
			if certified.subject.isPolicy {
				grant.Policy = certified.policy
			} else {
				grant.View = certified.view
			}
		}
		return grant
	})
}
