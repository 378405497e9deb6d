package coordinator

import (
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxSubjectCount keeps one request to about 10 ms of signing.
const maxSubjectCount = 256

// subject names a view or a policy to sign. The request has no content, so a
// follower can sign only what it has applied itself.
type subject struct {
	isPolicy       bool
	policySequence uint64
	viewID         view.ID
}

func (s *subject) Code(c *codec.Codec) {
	if c.Flags(&s.isPolicy); s.isPolicy {
		codec.Uint(c, &s.policySequence)
	} else {
		s.viewID.Code(c)
	}
}

type signingRequest struct {
	// epoch is an epoch in which all subjects exist.
	epoch    view.Epoch
	subjects []subject
}

func (r *signingRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.epoch)
	codec.Slice(c, &r.subjects, maxSubjectCount)
}

// signingReply has one signature for each subject.
type signingReply []identity.Signature

func (r *signingReply) Code(c *codec.Codec) {
	codec.SliceFunc(c, (*[]identity.Signature)(r), maxSubjectCount, func(signature *identity.Signature) { c.Fixed(signature[:]) })
}

// delayedSigning is a request that overtook the commit of its epoch.
type delayedSigning struct {
	request     signingRequest
	reply       func(wire.Message)
	cancelTimer func()
}

func (c *Coordinator) handleSigning(payload []byte, reply func(wire.Message)) {
	delayed := &delayedSigning{reply: reply}
	if err := codec.Decode(payload, &delayed.request); err != nil {
		reply(wire.NewFailure(wire.FailureInvalid, "%v", err))
		return
	}
	delayed.cancelTimer = c.host.AfterFunc(c.network.RenewInterval, func() {
		c.delayedSignings = slices.DeleteFunc(c.delayedSignings, func(other *delayedSigning) bool { return other == delayed })
		reply(wire.NewFailure(wire.FailureBusy, "coordinator %d has not applied epoch %d", c.index, delayed.request.epoch))
	})
	c.delayedSignings = append(c.delayedSignings, delayed)
	c.resumeSignings()
}

// resumeSignings answers the requests whose epoch has been applied.
func (c *Coordinator) resumeSignings() {
	c.delayedSignings = slices.DeleteFunc(c.delayedSignings, func(delayed *delayedSigning) bool {
		if delayed.request.epoch > c.roster.GetEpoch() {
			return false
		}
		delayed.cancelTimer()
		delayed.reply(c.signSubjects(delayed.request.subjects))
		return true
	})
}

func (c *Coordinator) signSubjects(subjects []subject) wire.Message {
	signatures := make(signingReply, len(subjects))
	for i, s := range subjects {
		preimage := c.findPreimage(s)
		if preimage == nil {
			return wire.NewFailure(wire.FailureRefused, "coordinator %d has not applied subject %d of the request", c.index, i)
		}
		signatures[i] = c.key.Sign(preimage)
	}
	return &wire.Consensus{Payload: codec.Encode(&signatures)}
}

// findPreimage returns nil unless the subject is in this coordinator's roster.
func (c *Coordinator) findPreimage(s subject) []byte {
	if s.isPolicy {
		if found, isKnown := c.roster.FindPolicy(s.policySequence); isKnown {
			return found.NewPreimage(c.network.ID)
		}
	} else if found := c.findView(s.viewID); found != nil {
		return found.NewPreimage(c.network.ID)
	}
	return nil
}

// findView returns the view with id, without a certificate, or nil.
func (c *Coordinator) findView(id view.ID) *view.View {
	found := c.roster.GetMembership(id.Keyspace).FindView(id.Prefix.First(), id.Epoch)
	if found == nil || found.ID != id {
		return nil
	}
	return found
}
