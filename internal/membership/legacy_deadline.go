package membership

import (
	"math"
	"time"

	"github.com/wayfern/wayfern/internal/record"
)

// legacyDeadlineExtension is the number of durableState.legacyDeadline.
const legacyDeadlineExtension = 20

// GetMinDeadline returns the deadline, in Unix milliseconds, that every key has without an intent. Until a grant
// names it, there is no limit: the disk then has only claims of an earlier release, which serves them all.
func (m *Member) GetMinDeadline() int64 {
	if m.state.legacyDeadline == record.UnknownLegacyDeadline {
		return math.MaxInt64
	}
	return int64(m.state.legacyDeadline)
}

// IsFilterEnabled reports whether no server can serve a claim without an intent at now or later.
// Until then, a key filter proves no absence.
func (m *Member) IsFilterEnabled(now time.Time) bool {
	return m.GetMinDeadline() <= m.config.Network.GetRetentionCutoff(now)
}
