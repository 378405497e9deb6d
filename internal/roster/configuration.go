package roster

import (
	"fmt"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/view"
)

// configurationExtension is the codec.Extension of entries and snapshots that has the configuration.
const configurationExtension = 53

// Reconfiguration is one step towards a revision. Coordinators sign only what they
// have applied, and later ones cannot sign for replaced keys. So one entry proposes
// the revision, and a later one commits its certificate and puts it in force.
type Reconfiguration struct {
	// Proposal, if not nil, replaces any earlier one.
	Proposal *config.Revision
	// Certificate, if Proposal is nil, is that of the last proposal.
	Certificate identity.Certificate
}

// Code implements codec.Value.
func (step *Reconfiguration) Code(c *codec.Codec) {
	codec.Optional(c, &step.Proposal)
	step.Certificate.Code(c)
}

// configuration is the replicated state of the revisions.
type configuration struct {
	revisions config.Revisions
	// revisionEpoch is when the latest revision took effect, and minHorizon the horizon then.
	revisionEpoch, minHorizon view.Epoch
	proposal                  *config.Revision
	proposalEpoch             view.Epoch
}

func (s *configuration) Code(c *codec.Codec) {
	s.revisions.Code(c)
	codec.Uint(c, &s.revisionEpoch)
	codec.Uint(c, &s.minHorizon)
	codec.Optional(c, &s.proposal)
	codec.Uint(c, &s.proposalEpoch)
}

func (r *Roster) codeConfiguration(c *codec.Codec) {
	var present *configuration
	if r.configuration.proposalEpoch != 0 {
		present = &r.configuration
	}
	if codec.Extension(c, configurationExtension, &present); present != nil && c.IsDecoding() {
		r.configuration = *present
		r.updateParameters()
	}
}

func (r *Roster) checkReconfiguration(step *Reconfiguration) error {
	switch {
	case step == nil:
	case step.Proposal == nil && r.configuration.proposal == nil:
		return fmt.Errorf("entry certifies a revision, but none is proposed in epoch %d", r.epoch)
	case step.Proposal != nil && step.Proposal.Sequence <= r.GetRevisions().GetSequence():
		return fmt.Errorf("entry proposes revision %d, but revision %d is in force", step.Proposal.Sequence, r.GetRevisions().GetSequence())
	}
	return nil
}

func (r *Roster) applyReconfiguration(step *Reconfiguration) {
	s := &r.configuration
	if step.Proposal != nil {
		s.proposal, s.proposalEpoch = step.Proposal, r.epoch
		return
	}
	certified := *s.proposal
	certified.Certificate = step.Certificate
	isFirst, previous := len(s.revisions) == 0, r.parameters
	if !isFirst { // before that, the parameters are each coordinator's own
		s.minHorizon = r.GetHorizon()
	}
	s.revisions, s.revisionEpoch, s.proposal = s.revisions.Extend(&certified), r.epoch, nil
	if r.updateParameters(); !isFirst {
		r.recordLeaseChange(previous.GetLeaseBound())
		if getFilterHorizonAge(r.parameters) < getFilterHorizonAge(previous) {
			r.suspendFilterHorizon(previous)
		}
	}
	if certified.ChangesKeys { // the certificates of the present views may have the old key
		for _, membership := range r.memberships {
			membership.root.markDirty()
		}
	}
}

func (r *Roster) updateParameters() {
	if latest := r.GetRevisions().GetLatest(); latest != nil {
		r.parameters = r.getRevisedParameters(latest)
	}
}

func (r *Roster) getRevisedParameters(revision *config.Revision) *config.Parameters {
	if network, err := revision.Override(&config.Network{Parameters: *r.parameters}); err == nil { // the leader has validated it
		return new(revision.Retained.Widen(network.Parameters))
	}
	return r.parameters
}

func (r *Region) markDirty() {
	if r.isDirty = r.memberCount > 0; r.children != nil {
		r.children[0].markDirty()
		r.children[1].markDirty()
	}
}

// GetHorizon returns the highest epoch whose writes have all expired. It does not
// fall when a revision lengthens H, since the history before it may be pruned.
func (r *Roster) GetHorizon() view.Epoch {
	return max(r.configuration.minHorizon, r.epoch.Subtract(r.parameters.GetHorizon()))
}

// GetRevisions returns the certified revisions.
func (r *Roster) GetRevisions() config.Revisions { return r.configuration.revisions }

// GetRevisionEpoch returns when the latest revision took effect.
func (r *Roster) GetRevisionEpoch() view.Epoch { return r.configuration.revisionEpoch }

// GetProposal returns the revision that awaits its certificate, or nil, and when it was proposed.
func (r *Roster) GetProposal() (*config.Revision, view.Epoch) {
	return r.configuration.proposal, r.configuration.proposalEpoch
}
