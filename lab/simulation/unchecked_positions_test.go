package simulation_test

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
)

func newNetworkWithProviderCutOffFromNewOnly(t *testing.T, storedCount int) *network {
	n := newNetwork(t, 12, 12, useGatesBelowASplit, useLifetime(2*time.Minute, 55*time.Second))
	n.AddPeer(config.RoleClient, newVersion)
	n.store(n.newClient, storedCount)
	n.Run(n.Config.RefreshInterval)
	n.Partition(append(n.getServers()[:2], n.newClient))
	n.execute(policy.CommandResume)
	n.waitForReportedPhase(migration.NewOnly)
	return n
}

func TestProviderBeyondASplitSendsNoV1OffsetInNewOnly(t *testing.T) {
	expectNoV1Offset(t, newNetworkWithProviderCutOffFromNewOnly(t, 1))
}

// The first addition to an empty catalog starts the check.
func TestCatalogCheckBeyondASplitSendsNoV1Offset(t *testing.T) {
	expectNoV1Offset(t, newNetworkWithProviderCutOffFromNewOnly(t, 0))
}

func expectNoV1Offset(t *testing.T, n *network) {
	contents, disclosureCounts, extendCount := n.newContents(8), map[string]int{}, 0
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, encoded []byte) {
		if _, isExtend := message.(*wire.Extend); isExtend && from.Address == n.newClient.Endpoint.Address {
			extendCount++
		}
		for _, content := range contents {
			if position := sha256.Sum256(content); bytes.Contains(encoded, position[:6]) {
				disclosureCounts[fmt.Sprintf("%T", message)]++
			}
		}
	}
	if _, err := n.newClient.Provide(contents...); err != nil {
		t.Fatal(err)
	}
	n.Run(n.Config.RecordLifetime)
	if len(disclosureCounts) > 0 || extendCount == 0 {
		t.Errorf("the provider sent %d Extends, and v1 offsets in %v, expected renewals without offsets", extendCount, disclosureCounts)
	}
}

func TestPolicyCheckBeyondASplitRevealsNoV1Prefix(t *testing.T) {
	n := newNetworkWithProviderCutOffFromNewOnly(t, 4000) // servers then suggest prefixes of at least 8 bits
	content, queryCount := n.newContents(1)[0], 0
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		query, isQuery := message.(*wire.Query)
		if isQuery && from.Address == n.newClient.Endpoint.Address && query.Context.Keyspace == oldVersion && query.Prefix.Len() >= 8 && query.Prefix.Contains(sha256.Sum256(content)) {
			queryCount++
		}
	}
	if _, err := n.newClient.Provide(content); err != nil || queryCount > 0 {
		t.Errorf("Provide returned error %v after %d queries with the id's v1 prefix, expected none", err, queryCount)
	}
}
