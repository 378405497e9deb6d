package coordinator

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxSubjectCount keeps one request to about 10 ms of signing.
const maxSubjectCount = 256

// subject names a view, a policy or a proposed revision to sign. The request has no content, so a
// coordinator can sign only what it has applied itself.
type subject struct {
	isPolicy       bool
	policySequence uint64
	viewID         view.ID
	// proposalEpoch, unless it is 0, names the revision that was proposed then.
	proposalEpoch view.Epoch
}

func (s *subject) Code(c *codec.Codec) {
	isProposal := s.proposalEpoch != 0
	switch c.Flags(&s.isPolicy, &isProposal); {
	case s.isPolicy:
		codec.Uint(c, &s.policySequence)
	case isProposal:
		codec.Uint(c, &s.proposalEpoch)
	default:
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

// epochWaiter is work that overtook this coordinator's commit of epoch.
type epochWaiter struct {
	epoch       view.Epoch
	done        func(isApplied bool)
	cancelTimer func()
}

// awaitEpoch runs done, possibly at once, when epoch is applied or timeout has passed.
func (c *Coordinator) awaitEpoch(epoch view.Epoch, timeout time.Duration, done func(isApplied bool)) {
	if epoch <= c.roster.GetEpoch() {
		done(true)
		return
	}
	waiter := &epochWaiter{epoch: epoch, done: done}
	waiter.cancelTimer = c.host.AfterFunc(timeout, func() {
		c.epochWaiters = slices.DeleteFunc(c.epochWaiters, func(other *epochWaiter) bool { return other == waiter })
		done(false)
	})
	c.epochWaiters = append(c.epochWaiters, waiter)
}

// resumeEpochWaiters runs the waiters whose epoch has been applied.
func (c *Coordinator) resumeEpochWaiters() {
	waiters := c.epochWaiters
	c.epochWaiters = nil
	for _, waiter := range waiters {
		if waiter.epoch > c.roster.GetEpoch() {
			c.epochWaiters = append(c.epochWaiters, waiter)
		} else {
			waiter.cancelTimer()
			waiter.done(true)
		}
	}
}

func (c *Coordinator) handleSigning(payload []byte, reply func(wire.Message)) {
	var request signingRequest
	if err := codec.Decode(payload, &request); err != nil {
		reply(wire.NewFailure(wire.FailureInvalid, "%v", err))
		return
	}
	c.awaitEpoch(request.epoch, c.network.RenewInterval, func(isApplied bool) {
		if isApplied {
			c.signSubjects(request.subjects, reply)
		} else {
			reply(wire.NewFailure(wire.FailureBusy, "coordinator %d has not applied epoch %d", c.index, request.epoch))
		}
	})
}

func (c *Coordinator) signSubjects(subjects []subject, reply func(wire.Message)) {
	preimages := make([][]byte, len(subjects))
	for i, s := range subjects {
		loaded := certification{subject: s}
		if !c.loadSubject(&loaded) {
			reply(wire.NewFailure(wire.FailureRefused, "coordinator %d has not applied subject %d of the request", c.index, i))
			return
		}
		preimages[i] = loaded.preimage
	}
	c.signPreimages(preimages, func(signatures signingReply) { reply(&wire.Consensus{Payload: codec.Encode(&signatures)}) })
}

// signPreimages signs outside the loop, because a wave of joins changes thousands of views a second.
func (c *Coordinator) signPreimages(preimages [][]byte, done func(signingReply)) {
	signatures := make(signingReply, len(preimages))
	c.host.Offload(func() {
		for i, preimage := range preimages {
			signatures[i] = c.key.Sign(preimage)
		}
	}, func() { done(signatures) })
}
