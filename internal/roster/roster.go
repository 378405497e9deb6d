// Package roster is the state that coordinators replicate: the members,
// suspects and past views of each keyspace, the policy, the servers' certificates
// and the operators' commands. It is a pure function of the parameters and the applied entries.
package roster

import (
	"fmt"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
)

// prunesPerHorizon makes the full scan of the history rare, at the cost of
// keeping a sixteenth more of it.
const prunesPerHorizon = 16

// Roster is the replicated state. It is not safe for concurrent use.
type Roster struct {
	parameters *config.Parameters
	epoch      view.Epoch
	// floor is the oldest epoch whose views are known.
	floor       view.Epoch
	memberships [keyspace.MaxVersion]*Membership
	waivers     []policy.Waiver

	policy         policy.Policy
	previousPolicy policy.Policy
	policyEpoch    view.Epoch
	// earlierAdditions is the keyspaces that earlier policies began to require, if the latest followed within the grace bound.
	earlierAdditions keyspace.Versions
	governorState    []byte

	commandSequence  uint64
	recentCommands   recentCommands
	declarationEpoch declarationEpoch
	configuration    configuration
	leasePeriods     leasePeriods
	admissions       Admissions
	// formerMembers is nil unless a rebuild within the horizon has some.
	formerMembers  *formerMembers
	legacyDeadline record.LegacyDeadline
	// filterSuspension is nil until the filter horizon is first suspended.
	filterSuspension *filterSuspension
}

// New returns the state of epoch 0. parameters apply until the first revision.
func New(parameters *config.Parameters) *Roster {
	r := &Roster{parameters: parameters, policy: *policy.NewGenesis(), previousPolicy: *policy.NewGenesis(), admissions: newAdmissions()}
	for i := range r.memberships {
		r.memberships[i] = newMembership(keyspace.BaseVersion + keyspace.Version(i))
	}
	return r
}

// GetExpiryWindow returns for how long an expiry can become part of a suspected split.
func GetExpiryWindow(parameters *config.Parameters) time.Duration {
	return 2 * parameters.GetLeaseBound()
}

// Apply advances to the entry's epoch. It returns an error and changes nothing
// if the entry was decided on another state or breaks an order of sequences.
func (r *Roster) Apply(entry *Entry) error {
	if err := r.checkEntry(entry); err != nil {
		return err
	}
	r.epoch, r.legacyDeadline = entry.Epoch, max(r.legacyDeadline, entry.legacyDeadline)
	if entry.renewedHolds != nil {
		r.applyHoldRenewals(*entry.renewedHolds)
	}
	for i := range entry.Changes {
		r.GetMembership(entry.Changes[i].Keyspace).apply(&entry.Changes[i], r.epoch)
	}
	if entry.certificates != nil {
		r.admissions.applyCertificates(*entry.certificates, r.epoch)
	}
	if entry.Command != nil {
		r.applyCommand(entry.Command)
	}
	if entry.Reconfiguration != nil {
		r.applyReconfiguration(entry.Reconfiguration)
	}
	if entry.HasGovernorState {
		r.governorState = entry.GovernorState
	}
	if entry.Policy != nil {
		r.applyPolicy(entry.Policy)
	}
	for _, membership := range r.memberships {
		membership.ageExpiries(r.parameters, r.epoch)
		baseViewSize := membership.getViewSize()
		membership.publishViews(r.epoch)
		membership.applyViewReports(entry, baseViewSize)
		membership.applySpreadReports(entry)
	}
	r.pruneHistory()
	return nil
}

func (r *Roster) checkEntry(entry *Entry) error {
	if entry.Base != r.epoch || entry.Epoch <= r.epoch {
		return fmt.Errorf("entry leads from epoch %d to %d, but the current epoch is %d", entry.Base, entry.Epoch, r.epoch)
	}
	if entry.Command != nil {
		if err := r.CheckCommand(entry.Command); err != nil {
			return err
		}
	}
	if err := r.checkReconfiguration(entry.Reconfiguration); err != nil {
		return err
	}
	if entry.Policy != nil {
		return r.CheckPolicy(entry.Policy)
	}
	return nil
}

// CheckPolicy returns an error unless next may follow the current policy now.
func (r *Roster) CheckPolicy(next *policy.Policy) error {
	if next.Sequence != r.policy.Sequence+1 {
		return fmt.Errorf("policy has sequence %d, expected %d", next.Sequence, r.policy.Sequence+1)
	}
	if !r.IsPolicyInstalled() {
		return fmt.Errorf("policy %d cannot follow policy %d, which is not installed", next.Sequence, r.policy.Sequence)
	}
	return nil
}

// pruneHistory keeps one lease more than the horizon, for servers whose last
// grant is that old.
func (r *Roster) pruneHistory() {
	horizon := r.parameters.GetHorizon()
	floor := r.epoch.Subtract(horizon + r.parameters.GetLeaseBound())
	if floor.Since(r.floor) <= horizon/prunesPerHorizon {
		return
	}
	r.floor = floor
	r.waivers = slices.DeleteFunc(r.waivers, func(w policy.Waiver) bool { return w.Epoch < floor })
	for _, membership := range r.memberships {
		membership.keepSmallViews(floor, r.GetFilterHorizon())
		membership.prune(floor)
	}
	r.pruneAdmissions()
}

// GetEpoch returns the epoch of the last applied entry.
func (r *Roster) GetEpoch() view.Epoch { return r.epoch }

// GetFloor returns the oldest epoch that has not been pruned.
func (r *Roster) GetFloor() view.Epoch { return r.floor }

// GetMembership returns a keyspace from keyspace.BaseVersion to keyspace.MaxVersion.
func (r *Roster) GetMembership(version keyspace.Version) *Membership {
	return r.memberships[version-keyspace.BaseVersion]
}

// GetMemberships returns every keyspace in ascending order of version.
func (r *Roster) GetMemberships() []*Membership { return r.memberships[:] }

// GetWaivers returns the newest policy.MaxWaiverCount waivers that overlap a region.
func (r *Roster) GetWaivers(region keyspace.Prefix) (waivers []policy.Waiver) {
	for _, waiver := range slices.Backward(r.waivers) {
		if waiver.Prefix.Overlaps(region) && len(waivers) < policy.MaxWaiverCount {
			waivers = append(waivers, waiver)
		}
	}
	return waivers
}

// IsSettled reports whether every lease granted before epoch has expired.
func (r *Roster) IsSettled(epoch view.Epoch) bool {
	return r.epoch.Since(epoch) >= r.getLeaseBound(epoch)
}

// GetPolicy returns the latest policy, without a certificate.
func (r *Roster) GetPolicy() policy.Policy { return r.policy }

// IsPolicyInstalled reports whether no server can hold a lease under a policy
// older than the latest.
func (r *Roster) IsPolicyInstalled() bool {
	return r.policy.Sequence == 0 || r.IsSettled(r.policyEpoch)
}

// GetInstalledPolicy returns the latest policy that is installed.
func (r *Roster) GetInstalledPolicy() policy.Policy {
	if r.IsPolicyInstalled() {
		return r.policy
	}
	return r.previousPolicy
}

// FindPolicy returns the policy with sequence, if it is one of the last two.
func (r *Roster) FindPolicy(sequence uint64) (policy.Policy, bool) {
	if sequence == r.policy.Sequence {
		return r.policy, true
	}
	return r.previousPolicy, sequence == r.previousPolicy.Sequence
}

// GetGovernorState returns the governor's state, which must not be modified.
func (r *Roster) GetGovernorState() []byte { return r.governorState }
