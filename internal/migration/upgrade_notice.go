package migration

import (
	"math"

	"github.com/wayfern/wayfern/internal/policy"
)

// GetUpgradeNotice implements coordinator.NoticeGovernor.
func (g *governor) GetUpgradeNotice() *policy.UpgradeNotice { return g.upgradeNotice }

// newUpgradeNotice returns nil unless the last valid reading met the next gate. A hold does not
// silence it, since the step can follow its end at once.
func (g *governor) newUpgradeNotice(s *state) *policy.UpgradeNotice {
	next := s.installed.phase + 1
	if next > NewOnly || s.getGate(next).above.count == 0 {
		return nil
	}
	// The streak grows only with a reading, so up to one interval of it is not counted yet.
	timeLeft := max(0, g.getForwardDwell()-s.getGate(next).above.duration-g.parameters.ReadingInterval)
	return &policy.UpgradeNotice{MinSeconds: uint32(min(timeLeft.Seconds(), math.MaxUint32)), RefusesLookups: next == NewOnly}
}
