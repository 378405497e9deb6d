package simulation_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
)

func TestWithdrawnRecordLastsEquallyLongInBothKeyspaces(t *testing.T) {
	n := newNetwork(t, 45, 45, useLowGates, useShortLifetime, func(p *config.Parameters) { p.NewOnlyGate = 0.95 })
	n.waitForPhase("prefer-new")
	n.waitForPolicy("two required keyspaces", func(p *policy.Policy) bool { return len(p.Required.List()) == 2 })
	contents := n.store(n.newClient, 40)
	n.Run(n.Config.RecordLifetime)
	n.withdraw(n.newClient, contents)
	n.Run(5 * time.Second)
	knownbug.ExpectFailure(t, 11, func(t testing.TB) {
		for _, content := range contents {
			if oldExpiry, newExpiry := n.getStoredExpiry(oldVersion, content), n.getStoredExpiry(newVersion, content); !oldExpiry.Equal(newExpiry) {
				t.Fatalf("a withdrawn record lasts until %v in v1 and until %v in v2", oldExpiry, newExpiry)
			}
		}
	})
}

func TestRestoredOldProviderInNewOnlyReplacesTheAddressOfALaterRun(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useProductionLifetime)
	n.waitForNewOnly()
	contents := n.failBack(n.oldClient)
	addresses := n.expectOutcome(n.newClient, contents[0], lookup.Found).Providers[0].Addresses
	knownbug.ExpectFailure(t, 66, func(t testing.TB) {
		if expected := n.oldClient.GetProviderAddress(); !bytes.Equal(addresses[0], expected) {
			t.Errorf("the lookup returned the address %x, expected %x", addresses[0], expected)
		}
	})
}
