package config

import (
	"cmp"
	"errors"
	"time"
)

// checkLimits refuses the values of a change under which coordinators could not commit, or
// operators could not send, the command that undoes it. Files have wider ranges, since they
// can be edited until the network is founded. So a value of file is always in range.
func (change *Change) checkLimits(after, file *Parameters) error {
	var c checker
	for _, limit := range []struct {
		key                         string
		value, inFile, lower, upper time.Duration
	}{
		// It is also Raft's election timeout, and the timeout of signatures and disk writes.
		{"renew_interval", after.RenewInterval, file.RenewInterval, time.Second, time.Minute},
		// A command waits for an epoch.
		{"epoch_interval", after.EpochInterval, file.EpochInterval, time.Millisecond, 5 * time.Second},
		// The longest lease stays in force for a horizon, and delays every join and removal.
		{"membership_lease", after.MembershipLease, file.MembershipLease, time.Second, 10 * time.Minute},
		{"request_timeout", after.RequestTimeout, file.RequestTimeout, time.Second, time.Minute},
		// Every peer would be busy with its upkeep.
		{"repair_interval", after.RepairInterval, file.RepairInterval, minUpkeepInterval, maxDuration},
		{"refresh_interval", after.RefreshInterval, file.RefreshInterval, minUpkeepInterval, maxDuration},
		{"probe_interval", after.ProbeInterval, file.ProbeInterval, minUpkeepInterval, maxDuration},
		{"heartbeat_interval", after.HeartbeatInterval, file.HeartbeatInterval, minUpkeepInterval, maxDuration},
	} {
		lower, upper := min(limit.lower, limit.inFile), max(limit.upper, limit.inFile)
		c.require(!containsKey(change.Parameters, limit.key) || limit.value >= lower && limit.value <= upper,
			"%s is %s, expected %s to %s in a running network", limit.key, limit.value, lower, upper)
	}
	for _, limit := range []struct {
		key                  string
		value, inFile, lower int
	}{
		{"max_peer_request_rate", after.MaxPeerRequestRate, file.MaxPeerRequestRate, 100},
		{"max_subnet_request_rate", after.MaxSubnetRequestRate, file.MaxSubnetRequestRate, 1000},
	} {
		lower := min(limit.lower, cmp.Or(limit.inFile, limit.lower))
		c.require(!containsKey(change.Parameters, limit.key) || limit.value == 0 || limit.value >= lower,
			"%s is %d, expected 0 (no cap) or at least %d in a running network", limit.key, limit.value, lower)
	}
	return errors.Join(c.defects...)
}

const minUpkeepInterval = 100 * time.Millisecond
