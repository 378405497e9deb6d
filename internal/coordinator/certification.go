package coordinator

import (
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// signer collects and caches the certificates of this coordinator's replies. Any
// coordinator may do so, because a signature only attests committed state.
type signer struct {
	// cache has the latest certification of each policy and of each prefix. The
	// epoch in its keys is 0, so that a region's next view evicts the last.
	cache map[subject]*certification
	// queued is sent in one batch when timer runs.
	queued []*certification
	timer  *host.Timer
}

// certification is a view, a policy or a revision, which must not be shared until it is certified.
type certification struct {
	subject  subject
	view     *view.View
	policy   *policy.Policy
	revision *config.Revision
	// certificate points into view, policy or revision.
	certificate *identity.Certificate
	preimage    []byte

	isCertified, hasFailed bool
	waiters                []func()
}

func (c *certification) finish(isCertified bool) {
	waiters := c.waiters
	c.isCertified, c.hasFailed, c.waiters, c.preimage = isCertified, !isCertified, nil, nil
	for _, resume := range waiters {
		resume()
	}
}

// certify starts to certify s, which exists in epoch, unless that has been done.
func (c *Coordinator) certify(s subject, epoch view.Epoch) *certification {
	key := s
	key.viewID.Epoch = 0
	if cached := c.signer.cache[key]; cached != nil && cached.subject == s && !cached.hasFailed {
		return cached
	}
	started := &certification{subject: s}
	c.signer.cache[key] = started
	// A server whose shard lags must have time to ask another coordinator.
	c.awaitEpoch(epoch, c.network.RenewInterval/4, func(isApplied bool) {
		switch {
		case !isApplied || !c.loadSubject(started):
			started.finish(false)
		case s.isPolicy && s.policySequence == 0:
			started.finish(true) // every peer knows the genesis policy
		default:
			c.signer.queued = append(c.signer.queued, started)
			c.signer.timer.Schedule(0)
		}
	})
	return started
}

// loadSubject fills in the content of target, and reports whether this coordinator's roster has it.
func (c *Coordinator) loadSubject(target *certification) bool {
	if target.subject.isPolicy {
		found, isKnown := c.roster.FindPolicy(target.subject.policySequence)
		target.policy, target.certificate, target.preimage = &found, &found.Certificate, found.NewPreimage(c.network.GetHistoryID())
		return isKnown
	}
	if epoch := target.subject.proposalEpoch; epoch != 0 {
		proposal, proposalEpoch := c.roster.GetProposal()
		if proposal == nil || proposalEpoch != epoch {
			return false
		}
		target.revision = new(*proposal)
		target.certificate, target.preimage = &target.revision.Certificate, proposal.NewPreimage(c.network.ID)
		return true
	}
	id := target.subject.viewID
	found := c.roster.GetMembership(id.Keyspace).FindView(id.Prefix.First(), id.Epoch)
	if found == nil || found.ID != id {
		return false
	}
	target.view, target.certificate, target.preimage = found, &found.Certificate, found.NewPreimage(c.network.GetHistoryID())
	return true
}

func (c *Coordinator) requestSignatures() {
	queued := c.signer.queued
	c.signer.queued = nil
	for batch := range slices.Chunk(queued, maxSubjectCount) {
		request, preimages := signingRequest{epoch: c.roster.GetEpoch()}, make([][]byte, len(batch))
		for i, target := range batch {
			request.subjects, preimages[i] = append(request.subjects, target.subject), target.preimage
		}
		payload, committee := codec.Encode(&request), c.network.Coordinators
		host.ForEach(len(committee), len(committee), func(index int, finish func()) {
			accept := func(signatures signingReply) {
				for i, signature := range signatures {
					if c.findCoordinator(committee[index].ID) == index { // no revision has retired the key meanwhile
						c.addEndorsement(batch[i], index, signature)
					}
				}
				finish()
			}
			if index == c.index {
				c.signPreimages(preimages, accept)
				return
			}
			send := func() {
				if !slices.ContainsFunc(batch, isUncertified) {
					finish()
					return
				}
				c.callService(index, serviceSigning, payload, c.network.RenewInterval, func(reply []byte, err error) {
					if err == nil && slices.ContainsFunc(batch, isUncertified) {
						c.verifySignatures(preimages, committee[index].ID, reply, accept)
					} else {
						finish()
					}
				})
			}
			// The leader's loop is the one that does not scale, so it signs only if the followers are late.
			if leaderIndex, hasLeader := c.node.FindLeader(); hasLeader && index == leaderIndex {
				c.host.AfterFunc(c.network.RenewInterval/retriesPerInterval, send)
			} else {
				send()
			}
		}, func() {
			for _, target := range batch {
				if isUncertified(target) {
					target.finish(false)
				}
			}
		})
	}
}

func isUncertified(target *certification) bool { return !target.isCertified }

// verifySignatures passes done the signatures in the reply of signer,
// or nil unless it has a valid one for each of preimages.
func (c *Coordinator) verifySignatures(preimages [][]byte, signer identity.PeerID, reply []byte, done func(signingReply)) {
	var signatures signingReply
	isValid := codec.Decode(reply, &signatures) == nil && len(signatures) == len(preimages)
	messages := make([]identity.SignedMessage, len(preimages))
	for i := 0; isValid && i < len(messages); i++ {
		messages[i] = identity.SignedMessage{Signer: signer, Preimage: preimages[i], Signature: signatures[i]}
	}
	c.host.Offload(func() { isValid = isValid && identity.VerifyBatch(messages) }, func() {
		if !isValid {
			c.logger.Error("a coordinator's signatures do not match this coordinator's state", "coordinator", signer)
			signatures = nil
		}
		done(signatures)
	})
}

func (c *Coordinator) addEndorsement(target *certification, index int, signature identity.Signature) {
	if target.isCertified || !c.canEndorse(target.revision, index) {
		return
	}
	*target.certificate = append(*target.certificate, identity.Endorsement{Index: index, Signature: signature})
	if len(*target.certificate) >= c.countRequiredEndorsements(target.revision) {
		slices.SortFunc(*target.certificate, func(a, b identity.Endorsement) int { return cmp.Compare(a.Index, b.Index) })
		target.finish(true)
	}
}

// replyWhenCertified replies with the result of newReply once all of needed are certified.
func replyWhenCertified(needed []*certification, reply func(wire.Message), newReply func() wire.Message) {
	switch {
	case len(needed) == 0:
		reply(newReply())
	case needed[0].isCertified:
		replyWhenCertified(needed[1:], reply, newReply)
	case needed[0].hasFailed:
		reply(wire.NewFailure(wire.FailureBusy, "a majority of the coordinators did not sign in time"))
	default:
		needed[0].waiters = append(needed[0].waiters, func() { replyWhenCertified(needed, reply, newReply) })
	}
}
