package scenario

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/faulty"
	"github.com/wayfern/wayfern/lab/world"
)

// maxSideCount leaves a number for the rest, in a byte.
const maxSideCount = 254

// checkKeys requires that the non-zero fields of object are those that keys allows.
func (v validator) checkKeys(object any, description string, keys eventKeys) {
	for field, value := range reflect.ValueOf(object).Fields() {
		key, isSet := getKey(field), !value.IsZero() && (value.Kind() != reflect.Slice || value.Len() > 0)
		isRequired := slices.Contains(keys.required, key)
		v.require(isSet || !isRequired, "%s is missing, which %s needs", key, description)
		v.require(!isSet || isRequired || slices.Contains(keys.optional, key), "%s does not apply to %s", key, description)
	}
}

func (v validator) checkEvent(event Event) {
	keys, isKnown := actionKeys[event.Action]
	v.require(isKnown, "action is %q, expected one of %q", event.Action, slices.Sorted(maps.Keys(actionKeys)))
	if !isKnown {
		return
	}
	v.checkKeys(event, "the action "+string(event.Action), eventKeys{keys.required, append([]string{"at", "action"}, keys.optional...)})
	v.requireInstant("at", event.At)
	remaining := max(v.Duration-event.At, 0)
	requireRange(v, "over", event.Over, 0, remaining)
	requireRange(v, "duration", event.Duration, 0, max(remaining-event.Over, 0))
	requireOption(v, "return", event.Return, ListReturnModes()...)
	v.require(event.Duration != 0 || event.Return == "" && !event.HasNewAddress, "duration is missing, which return and new_address need")
	v.require(event.Return != ReturnNewID && !event.HasNewAddress || !slices.ContainsFunc(event.Select, func(s Selector) bool { return s.Role == config.RoleCoordinator }),
		"select has coordinators, which cannot return with a new id or address")
	v.require((event.Return == ReturnStale) == (event.SnapshotAge != 0), "snapshot_age must be set if and only if return is %q", ReturnStale)
	requireRange(v, "snapshot_age", event.SnapshotAge, 0, max(event.At, 0))
	requireOption(v, "behavior", event.Behavior, faulty.ListBehaviors()...)
	requireRange(v, "offset", event.Offset, -maxDuration, maxDuration)
	requireRange(v, "fsync_delay", event.FsyncDelay, 0, maxDuration)
	if event.Link != nil {
		v.enterObject("link").checkLink(*event.Link)
	}
	requireOption(v, "drop", event.Drop, DropBoth, DropOutbound, DropInbound)
	v.require(event.FlapInterval == 0 || event.FlapInterval >= Duration(time.Millisecond) && event.FlapInterval < event.Duration,
		"flap_interval is %s, expected at least 1ms and less than duration (%s)", event.FlapInterval, event.Duration)
	v.requireShare("share", event.Share)
	requireOption(v, "cohort", event.Cohort, v.listCohortNames()...)
	requireRange(v, "count", event.Count, 0, 1<<20)
	for i, selector := range event.Select {
		v.enterElement("select", i).checkSelector(selector, event.Action)
	}
	v.require(len(event.Sides) <= maxSideCount, "sides has %d entries, expected at most %d", len(event.Sides), maxSideCount)
	for i, side := range event.Sides {
		v.require(len(side) > 0, "sides[%d] is empty, expected at least one selector", i)
		for j, selector := range side {
			v.enterObject(fmt.Sprintf("sides[%d][%d]", i, j)).checkSelector(selector, event.Action)
		}
	}
}

func (v validator) checkSelector(selector Selector, action Action) {
	requireOption(v, "role", selector.Role, config.RoleServer, config.RoleClient, config.RoleCoordinator)
	requireOption(v, "cohort", selector.Cohort, v.listCohortNames()...)
	requireOption(v, "region", selector.Region, v.listRegionNames()...)
	requireOption(v, "closest_to", selector.ClosestTo, v.listObservedGroupNames()...)
	requireOption(v, "holders_of", selector.HoldersOf, v.listObservedGroupNames()...)
	requireRange(v, "version", selector.Version, 0, world.NewVersion)
	requireRange(v, "keyspace", selector.Keyspace, 0, world.NewVersion)
	v.checkIDPrefix(selector.IDPrefix, keyspace.BitCount)
	v.requireShare("share", selector.Share)
	v.requireShare("machine_share", selector.MachineShare)
	requireRange(v, "count", selector.Count, 0, maxCount)
	v.require(selector.Share == 0 || selector.Count == 0, "share and count are both set, expected at most one")
	v.require(selector.ClosestTo == "" || selector.HoldersOf == "", "closest_to and holders_of are both set, expected at most one")
	v.require(selector.ClosestTo == "" || selector.Count > 0, "count is missing, which closest_to needs")
	v.require(selector.Keyspace == 0 || selector.ClosestTo+selector.HoldersOf != "", "keyspace applies only with closest_to or holders_of")
	v.require(!selector.IsLeader || selector.Role == config.RoleCoordinator, "leader applies only with the role %q", config.RoleCoordinator)
	if index := v.FindCohort(selector.Cohort); index >= 0 {
		role := v.Cohorts[index].Role
		v.require(selector.Role == "" || selector.Role == role, "role is %q, but the cohort %q has the role %q", selector.Role, selector.Cohort, role)
	}
	if selector.Role == config.RoleCoordinator {
		v.checkKeys(selector, "coordinators", eventKeys{optional: []string{"role", "region", "leader", "share", "count"}})
		actions := []Action{ActionCrash, ActionPowerLoss, ActionStop, ActionPause, ActionSlowDisk, ActionClockSkew, ActionSlowLink, ActionPartition}
		v.require(slices.Contains(actions, action), "role is %q, which only the actions %q accept", selector.Role, actions)
	}
}
