package migration_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func newNetworkWithProviderCutOffFromNewOnly(t *testing.T, storedCount int) *simtest.Network {
	n := simtest.NewNetwork(t, 12, 12, simtest.UseGatesBelowASplit, simtest.UseLifetime(2*time.Minute, 55*time.Second))
	n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.Store(n.NewClient, storedCount)
	n.Run(n.Config.RefreshInterval)
	n.Partition(append(n.GetServers()[:2], n.NewClient))
	n.MustExecute(policy.CommandResume)
	n.WaitForReportedPhase(migration.NewOnly)
	return n
}

func TestProviderBeyondASplitSendsNoV1OffsetInNewOnly(t *testing.T) {
	expectNoV1Offset(t, newNetworkWithProviderCutOffFromNewOnly(t, 1))
}

// The first addition to an empty catalog starts the check.
func TestCatalogCheckBeyondASplitSendsNoV1Offset(t *testing.T) {
	expectNoV1Offset(t, newNetworkWithProviderCutOffFromNewOnly(t, 0))
}

func expectNoV1Offset(t *testing.T, n *simtest.Network) {
	contents, disclosureCounts, extendCount := n.NewContents(8), map[string]int{}, 0
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, encoded []byte) {
		if _, isExtend := message.(*wire.Extend); isExtend && from.Address == n.NewClient.Endpoint.Address {
			extendCount++
		}
		for _, content := range contents {
			if position := sha256.Sum256(content); bytes.Contains(encoded, position[:6]) {
				disclosureCounts[fmt.Sprintf("%T", message)]++
			}
		}
	}
	if _, err := n.NewClient.Provide(contents...); err != nil {
		t.Fatal(err)
	}
	n.Run(n.Config.RecordLifetime)
	if len(disclosureCounts) > 0 || extendCount == 0 {
		t.Errorf("the provider sent %d Extends, and v1 offsets in %v, expected renewals without offsets", extendCount, disclosureCounts)
	}
}

func TestPolicyCheckBeyondASplitRevealsNoV1Prefix(t *testing.T) {
	n := newNetworkWithProviderCutOffFromNewOnly(t, 4000) // servers then suggest prefixes of at least 8 bits
	content, queryCount := n.NewContents(1)[0], 0
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		query, isQuery := message.(*wire.Query)
		if isQuery && from.Address == n.NewClient.Endpoint.Address && query.Context.Keyspace == simtest.OldVersion && query.Prefix.Len() >= 8 && query.Prefix.Contains(sha256.Sum256(content)) {
			queryCount++
		}
	}
	if _, err := n.NewClient.Provide(content); err != nil || queryCount > 0 {
		t.Errorf("Provide returned error %v after %d queries with the id's v1 prefix, expected none", err, queryCount)
	}
}
