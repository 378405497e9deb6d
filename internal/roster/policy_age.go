package roster

import (
	"time"

	"github.com/wayfern/wayfern/internal/config"
)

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
