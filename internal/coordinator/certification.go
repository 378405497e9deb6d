package coordinator

import (
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// signer collects and caches the leader's certificates.
type signer struct {
	// cache has the latest certification of each policy and of each prefix. The
	// epoch in its keys is 0, so that a region's next view evicts the last.
	cache map[subject]*certification
	// queued is sent in one batch when timer runs.
	queued []*certification
	timer  *host.Timer
}

// certification is a view or a policy, which must not be shared until it is certified.
type certification struct {
	subject subject
	view    *view.View
	policy  *policy.Policy
	// certificate points into view or policy.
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

// certifyView starts to certify a current view, unless that has been done.
func (l *leader) certifyView(id view.ID) *certification {
	return l.certify(subject{viewID: id}, func(c *certification) {
		c.view = l.findView(id)
		c.certificate, c.preimage = &c.view.Certificate, c.view.NewPreimage(l.network.ID)
	})
}

// certifyPolicy is certifyView for one of the last two policies.
func (l *leader) certifyPolicy(p policy.Policy) *certification {
	return l.certify(subject{isPolicy: true, policySequence: p.Sequence}, func(c *certification) {
		c.policy = new(p)
		c.certificate, c.preimage = &c.policy.Certificate, p.NewPreimage(l.network.ID)
		c.isCertified = p.Sequence == 0
	})
}

func (l *leader) certify(s subject, fill func(*certification)) *certification {
	key := s
	key.viewID.Epoch = 0
	if cached := l.signer.cache[key]; cached != nil && cached.subject == s && !cached.hasFailed {
		return cached
	}
	c := &certification{subject: s}
	l.signer.cache[key] = c
	if fill(c); !c.isCertified {
		l.addEndorsement(c, l.index, l.key.Sign(c.preimage))
	}
	if !c.isCertified {
		l.signer.queued = append(l.signer.queued, c)
		l.signer.timer.Schedule(0)
	}
	return c
}

func (l *leader) addEndorsement(c *certification, index int, signature identity.Signature) {
	*c.certificate = append(*c.certificate, identity.Endorsement{Index: index, Signature: signature})
	if len(*c.certificate) == l.network.Coordinators.GetMajority() {
		slices.SortFunc(*c.certificate, func(a, b identity.Endorsement) int { return cmp.Compare(a.Index, b.Index) })
		c.finish(true)
	}
}

func (l *leader) requestSignatures() {
	queued := l.signer.queued
	l.signer.queued = nil
	for batch := range slices.Chunk(queued, maxSubjectCount) {
		request := signingRequest{epoch: l.roster.GetEpoch()}
		for _, c := range batch {
			request.subjects = append(request.subjects, c.subject)
		}
		payload, count := codec.Encode(&request), len(l.network.Coordinators)
		host.ForEach(count, count, func(index int, finish func()) {
			if index == l.index {
				finish()
				return
			}
			l.callService(index, serviceSigning, payload, l.network.RenewInterval, func(reply []byte, err error) {
				if err == nil {
					l.acceptSignatures(batch, index, reply)
				}
				finish()
			})
		}, func() {
			for _, c := range batch {
				if !c.isCertified {
					c.finish(false)
				}
			}
		})
	}
}

func (l *leader) acceptSignatures(batch []*certification, index int, reply []byte) {
	var signatures signingReply
	isValid := codec.Decode(reply, &signatures) == nil && len(signatures) == len(batch)
	for i := 0; isValid && i < len(batch); i++ {
		if c := batch[i]; !c.isCertified {
			if isValid = l.network.Coordinators[index].ID.Verify(c.preimage, signatures[i]); isValid {
				l.addEndorsement(c, index, signatures[i])
			}
		}
	}
	if !isValid {
		l.logger.Error("a coordinator's signatures do not match this leader's state", "coordinator_index", index)
	}
}

// replyWhenCertified replies with the result of newReply once all of needed are
// certified, if this coordinator still leads.
func (l *leader) replyWhenCertified(needed []*certification, reply func(wire.Message), newReply func() wire.Message) {
	switch {
	case l.leader != l:
		reply(l.newRedirect())
	case len(needed) == 0:
		reply(newReply())
	case needed[0].isCertified:
		l.replyWhenCertified(needed[1:], reply, newReply)
	case needed[0].hasFailed:
		reply(wire.NewFailure(wire.FailureBusy, "a majority of the coordinators did not sign in time"))
	default:
		needed[0].waiters = append(needed[0].waiters, func() { l.replyWhenCertified(needed, reply, newReply) })
	}
}
