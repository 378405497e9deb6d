package roster

import (
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
)

const earlierAdditionsExtension = 58

// GetGraceBound returns a time after a grant at which its server has stopped
// acknowledging writes by every clock. It allows for 5% of clock-rate drift.
func GetGraceBound(parameters *config.Parameters) time.Duration {
	return parameters.GetLeaseBound() + parameters.WriteGrace + parameters.WriteGrace/20
}

// GetPolicyAge returns a lower bound of the time since the latest policy was committed.
func (r *Roster) GetPolicyAge() time.Duration { return r.epoch.Since(r.policyEpoch) }

// AddsRequiredKeyspace reports whether the latest policy requires a keyspace that its predecessor did not.
func (r *Roster) AddsRequiredKeyspace() bool {
	return r.policy.Sequence > 0 && !r.previousPolicy.Required.ContainsAll(r.policy.Required)
}

// GetAddedKeyspaces returns the required keyspaces that a provider may skip until the latest policy is enforced.
func (r *Roster) GetAddedKeyspaces() keyspace.Versions {
	return r.policy.Required & (^r.previousPolicy.Required | r.earlierAdditions)
}

func (r *Roster) applyPolicy(next *policy.Policy) {
	if r.earlierAdditions = r.GetAddedKeyspaces(); r.GetPolicyAge() >= GetGraceBound(r.parameters) {
		r.earlierAdditions = 0
	}
	r.previousPolicy, r.policy, r.policyEpoch = r.policy, *next, r.epoch
	r.policy.Certificate = nil
}

func (r *Roster) codeEarlierAdditions(c *codec.Codec) {
	var present *keyspace.Versions
	if r.earlierAdditions != 0 {
		present = &r.earlierAdditions
	}
	if codec.Extension(c, earlierAdditionsExtension, &present); present != nil && c.IsDecoding() {
		r.earlierAdditions = *present
	}
}
