package httpapi

import (
	"fmt"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/policy"
)

// describeUpgradeNeed returns Status.UpgradeWarning. notice may be nil.
func describeUpgradeNeed(status *Status, notice *policy.UpgradeNotice) string {
	var state string
	switch {
	case status.Version < status.Policy.MinReadVersion:
		state = "the network refuses the lookups of version %d"
	case notice != nil && notice.RefusesLookups:
		state = "enough peers have upgraded that the network will refuse the lookups of version %d, " + describeMinDelay(notice)
	case slices.ContainsFunc(status.Policy.Required, func(version int) bool { return version > int(status.Version) }):
		state = "the network is migrating, and will refuse the lookups of version %d once enough peers have upgraded"
	case notice != nil:
		state = "enough peers have upgraded that the network will start its migration, " + describeMinDelay(notice) + ". A later step refuses the lookups of version %d"
	default:
		return ""
	}
	return fmt.Sprintf(state, status.Version) + ". Upgrade this peer: run wayfern on its data directory"
}

func describeMinDelay(notice *policy.UpgradeNotice) string {
	minuteCount := int(notice.GetMinDelay() / time.Minute)
	if minuteCount == 0 {
		return "possibly at once"
	}
	return fmt.Sprintf("in %d h %d min at the earliest", minuteCount/60, minuteCount%60)
}
