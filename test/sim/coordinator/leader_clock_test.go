package coordinator_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestOneWrongClockDoesNotSetTheRetainedExpiry(t *testing.T) {
	for index := range 3 { // one of them leads
		for _, offset := range []time.Duration{-time.Hour, time.Hour} {
			t.Run(offset.String(), func(t *testing.T) {
				n := simtest.NewNetwork(t, 8, 8)
				n.Coordinators[index].Host.SetClockOffset(offset)
				n.Run(time.Minute)
				earliest := n.Now().Add(n.Config.GetHorizon())
				n.MustConfigure(simtest.NewChange(t, "record_lifetime="+(n.Config.RecordLifetime*9/10).String()))
				if expiry := time.UnixMilli(n.GetLiveNetwork().RetainedExpiry); expiry.Before(earliest) || expiry.After(earliest.Add(5*time.Minute)) {
					t.Errorf("with coordinator %d off, the retained expiry is %v, expected shortly after %v", index, expiry, earliest)
				}
			})
		}
	}
}

func TestParametersAreNotLoweredUnlessAMajorityOfClocksAgree(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8)
	for index, node := range n.Coordinators {
		node.Crash()
		node.StartWithClockOffset(time.Duration(index) * time.Hour)
	}
	n.WaitForCoordinators()
	n.Run(time.Minute)
	if err := n.Configure(simtest.NewChange(t, "record_lifetime="+(n.Config.RecordLifetime*9/10).String())); err == nil {
		t.Error("record_lifetime was lowered, expected a refusal")
	}
}
