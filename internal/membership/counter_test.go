package membership

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// manualDisk is a member whose saves end when the test says so.
type manualDisk struct {
	*Member
	store.State
	network *virtual.Network
	// finishSave is nil while no save runs.
	finishSave func()
	saveErr    error
	// reported has the counter of each renewal that may be sent, or 0 after an error.
	reported []uint64
}

func (d *manualDisk) SaveState([]byte) error { return d.saveErr }

// newManualDisk returns a member whose counter 5 has been saved and granted.
func newManualDisk() *manualDisk {
	d := &manualDisk{network: virtual.NewNetwork(1)}
	h := d.network.AddHost(virtual.NewEndpoint(virtual.NewKey(1), 1))
	d.Member = &Member{config: Config{Host: h, Network: &config.Network{Parameters: config.NewProductionParameters()}}, counterState: counterRaised}
	d.saver = store.NewSaver(func(work, done func()) {
		d.finishSave = func() { d.finishSave = nil; work(); done() }
	}, d, func() []byte { return nil })
	d.state.counter, d.renewal.savedCounter = 5, 5
	d.advanceCounter(5)
	return d
}

// runRenewal starts a health check, grants its renewal if that may be sent, and runs for one interval.
func (d *manualDisk) runRenewal() {
	d.saveCounter(func(err error) {
		if err != nil {
			d.reported = append(d.reported, 0)
			return
		}
		d.reported = append(d.reported, d.renewal.savedCounter)
		d.advanceCounter(d.renewal.savedCounter)
	})
	d.network.Run(d.config.Network.RenewInterval)
}

func (d *manualDisk) finishSaves() {
	for d.finishSave != nil {
		d.finishSave()
	}
}

func (d *manualDisk) expectReported(t *testing.T, expected ...uint64) {
	t.Helper()
	if !slices.Equal(d.reported, expected) {
		t.Errorf("the renewals reported the counters %v, expected %v", d.reported, expected)
	}
}

func TestRenewalRepeatsTheDurableCounterWhileItsSaveIsDelayed(t *testing.T) {
	d := newManualDisk()
	d.runRenewal()
	d.runRenewal()
	d.finishSaves()
	d.runRenewal()
	d.expectReported(t, 5, 5, 6)
	if d.acceptedCounter != 6 || d.state.counter != 7 {
		t.Errorf("the accepted counter is %d and the next one %d, expected 6 and 7", d.acceptedCounter, d.state.counter)
	}
}

func TestRenewalsStopOnceTheDiskHasStalledForALease(t *testing.T) {
	d := newManualDisk()
	for d.network.Elapsed() < d.config.Network.MembershipLease {
		d.runRenewal()
	}
	d.runRenewal()
	d.network.Run(time.Hour)
	d.expectReported(t, 5, 5, 5, 5)
}

func TestRenewalWaitsForItsSaveAfterALateFailure(t *testing.T) {
	d := newManualDisk()
	d.saveErr = errors.New("input/output error")
	for range 2 {
		d.runRenewal()
		d.finishSaves()
	}
	d.expectReported(t, 5, 0)
}

func TestRenewalWaitsForTheSaveOfTheCounterJump(t *testing.T) {
	d := newManualDisk()
	d.counterState, d.state.counter = counterRaised, wire.MinCounterJump
	d.runRenewal()
	d.expectReported(t)
	d.finishSaves()
	d.expectReported(t, wire.MinCounterJump)
}
