package scenario

import (
	"maps"
	"slices"
)

// The actions that only a Step has. It may also have ActionCrash, ActionPartition,
// ActionUpgrade and ActionDowngrade, which apply to the provider alone.
const (
	ActionProvide          Action = "provide"
	ActionWithdraw         Action = "withdraw"
	ActionWithdrawAtExpiry Action = "withdraw_at_expiry"
	// ActionSnapshot copies the provider's disk for a later ReturnStale.
	ActionSnapshot Action = "snapshot"
)

// Step is one action of a provider, on the ids of one of its announces or on itself.
type Step struct {
	// After is the time from the end of the previous step. A step also waits until the provider runs.
	After  Duration `json:"after,omitempty"`
	Action Action   `json:"action"`
	// Timeout is that of ActionProvide. Zero is the group's.
	Timeout Duration `json:"timeout,omitempty"`
	// Duration is the downtime of ActionCrash, or the length of ActionPartition. The next step waits for neither.
	Duration Duration `json:"duration,omitempty"`
	// Return is how the provider comes back from ActionCrash. Empty is ReturnKept.
	Return ReturnMode `json:"return,omitempty"`
}

var stepKeys = map[Action]eventKeys{
	ActionProvide: {optional: []string{"timeout"}}, ActionWithdraw: {}, ActionWithdrawAtExpiry: {},
	ActionCrash: {optional: []string{"duration", "return"}}, ActionPartition: {required: []string{"duration"}},
	ActionSnapshot: {}, ActionUpgrade: {}, ActionDowngrade: {},
}

func (v validator) checkStep(step Step) {
	keys, isKnown := stepKeys[step.Action]
	if v.require(isKnown, "action is %q, expected one of %q", step.Action, slices.Sorted(maps.Keys(stepKeys))); !isKnown {
		return
	}
	v.checkKeys(step, "the action "+string(step.Action), eventKeys{keys.required, append([]string{"after", "action"}, keys.optional...)})
	v.requireDuration("after", step.After)
	v.requireDuration("timeout", step.Timeout)
	v.requireDuration("duration", step.Duration)
	requireOption(v, "return", step.Return, ReturnKept, ReturnWiped, ReturnStale)
}
