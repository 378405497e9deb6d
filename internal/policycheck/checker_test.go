package policycheck

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/netclock"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/quorum"
)

// fixture is a checker under the genesis policy and the production parameters, with one coordinator.
type fixture struct {
	*Checker
	world *virtual.Network
	host  *virtual.Host
}

func newFixture() *fixture {
	world := virtual.NewNetwork(1)
	h := world.AddHost(virtual.NewEndpoint(virtual.NewKey(1), 1))
	network := &config.Network{Parameters: config.NewProductionParameters(), Coordinators: identity.Committee{virtual.NewEndpoint(virtual.NewKey(0), 0)}}
	checker := New(Config{
		Host: h, Network: network, Timestamps: &membership.NewDirectory(network).Timestamps, Clock: netclock.New(h, network),
		QueryServers: func(func()) func() { return func() {} },
	})
	return &fixture{Checker: checker, world: world, host: h}
}

// newTimestamp returns one that the key with signerIndex signs now.
func (f *fixture) newTimestamp(policySequence uint64, signerIndex int) *policy.Timestamp {
	timestamp, now := &policy.Timestamp{PolicySequence: policySequence, Lifetime: f.config.Network.GetTimestampLifetime()}, f.host.Now().UnixMilli()
	timestamp.Signatures = []policy.TimeSignature{{Time: now, Signature: virtual.NewKey(signerIndex).Sign(timestamp.NewPreimage(f.config.Network.ID, now))}}
	return timestamp
}

func (f *fixture) recordReplies(serverCount int, timestamp *policy.Timestamp) {
	for index := range serverCount {
		f.RecordReply(identity.PeerID{byte(index)}, f.host.Uptime(), timestamp)
	}
}

func TestRepliesPermitNothingWithoutAnAuthenticTimestampOfAKnownPolicy(t *testing.T) {
	f := newFixture()
	for name, timestamp := range map[string]*policy.Timestamp{"none": nil, "a forged one": f.newTimestamp(0, 1), "one of a later policy": f.newTimestamp(1, 0)} {
		if f.recordReplies(20, timestamp); f.IsChecked() || f.HasTimestamp() {
			t.Errorf("the policy is checked after replies with %s", name)
		}
	}
	if f.recordReplies(1, f.newTimestamp(0, 0)); !f.IsChecked() {
		t.Error("the policy is not checked after a reply with a new timestamp")
	}
}

func TestLastTimestampServesAFastClockForTheWriteGrace(t *testing.T) {
	f := newFixture()
	network, timestamp := f.config.Network, f.newTimestamp(0, 0)
	f.world.Run(network.GetTimestampInterval() + network.WriteGrace)
	f.host.SetClockOffset(network.ClockTolerance)
	if f.recordReplies(quorum.MinHolderCount-1, timestamp); f.IsChecked() {
		t.Error("an old timestamp needs fewer servers than confirm a write")
	}
	if f.recordReplies(quorum.MinHolderCount, nil); !f.IsChecked() || f.GetDisclosureTimeout() != network.MembershipLease {
		t.Errorf("IsChecked is %t with a timeout of %v, expected true and one lease", f.IsChecked(), f.GetDisclosureTimeout())
	}
	f.world.Run(network.MembershipLease)
	if f.recordReplies(20, timestamp); f.IsChecked() {
		t.Error("the policy is checked by an expired timestamp")
	}
}

func TestServersClocksReviveNoTimestamp(t *testing.T) {
	f := newFixture()
	timestamp := f.newTimestamp(0, 0)
	f.world.Run(2 * timestamp.Lifetime)
	for index := range byte(9) {
		f.config.Clock.AddClockSample(identity.PeerID{index}, timestamp.GetTime(), f.host.Uptime(), 0)
	}
	if f.recordReplies(9, timestamp); f.IsChecked() {
		t.Error("the policy is checked by an expired timestamp, whose time all servers report as the present")
	}
}

func TestForgedTimestampHidesNoAuthenticOneFromACheck(t *testing.T) {
	f, isChecked := newFixture(), false
	authentic := f.newTimestamp(0, 0)
	f.world.Run(time.Second)
	f.Check(func(result bool) { isChecked = result })
	f.recordReplies(1, f.newTimestamp(0, 1))
	if f.recordReplies(1, authentic); !isChecked {
		t.Error("the check has not passed")
	}
}

func TestTimestampsAreVerifiedOnlyWhenNeeded(t *testing.T) {
	f, verifiedCount := newFixture(), 0
	for minute := range 240 {
		trusted := f.config.Timestamps.GetTrusted()
		if f.recordReplies(quorum.MinHolderCount, f.newTimestamp(0, 0)); f.NewTimestampRequest() != nil {
			t.Fatal("the peer asks for a timestamp just after it has received one")
		}
		if isBusy := minute >= 120; isBusy && !f.IsChecked() {
			t.Fatalf("the policy is not checked after %d minutes", minute)
		}
		if f.config.Timestamps.GetTrusted() != trusted {
			verifiedCount++
		}
		f.world.Run(time.Minute)
	}
	if verifiedCount != 2 {
		t.Errorf("the peer verified %d timestamps in 2 idle and 2 busy hours, expected 2", verifiedCount)
	}
}
