package membership

import (
	"testing"
	"time"
)

// A real uptime counts from the boot, so the zero value would end the wait at once.
func TestIntactRestartRepeatsTheWaitForIntentsInFlight(t *testing.T) {
	m := newJoiner()
	m.config.IsStoreIntact, m.startTime, m.state.filter.floor = true, time.Hour, 21
	m.checkRestart()
	if floor, floorTime := m.GetFilterFloor(); floor != 21 || floorTime != time.Hour || !m.GetVerification().Keys.IsEmpty() {
		t.Errorf("the floor is %d from %v, and the verification %+v, expected 21 from the start and none", floor, floorTime, m.GetVerification())
	}
}
