package eventloop

import (
	"testing"
	"time"
)

func TestSuspensionInvalidatesCalibration(t *testing.T) {
	last := &calibration{time.Now(), time.Hour}
	for _, test := range []struct {
		monotonic, wall time.Duration
		isValid         bool
	}{
		{time.Millisecond, time.Millisecond, true},
		{time.Millisecond, time.Minute, false},
		{time.Millisecond, -time.Minute, false},
		{maxCalibrationAge, maxCalibrationAge, false},
	} {
		uptime, isValid := last.extrapolate(last.time.Add(test.monotonic), last.time.Round(0).Add(test.wall))
		if isValid != test.isValid || uptime != time.Hour+test.monotonic {
			t.Errorf("%+v: uptime is %s, valid = %t", test, uptime, isValid)
		}
	}
}

func TestUptimeFollowsBootTime(t *testing.T) {
	for range 1000 {
		before, uptime, after := readBootTime(), readUptime(), readBootTime()
		if uptime < before-2*maxClockSkew || uptime > after+2*maxClockSkew {
			t.Fatalf("uptime is %s between boot times %s and %s", uptime, before, after)
		}
	}
}
