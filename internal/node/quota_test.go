package node_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func TestQuotaMetricCountsLeaseBytes(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	c := newConfig(t, network.Config, config.RoleServer)
	c.Settings.MaxLeaseBytes = 2000
	server := startNode(t, c)
	storetest.RequireNoError(t, server.WaitUntilReady(t.Context()))
	callCount := 0
	waitUntil(t, "the quota ratio is 1", func() bool {
		callCount++
		_, err := network.Servers[0].Provide(t.Context(), newMultihashes(fmt.Sprint("call", callCount), 1), network.Config.RequestTimeout)
		storetest.RequireNoError(t, err)
		return strings.Contains(formatMetrics(t, server), "wayfern_store_quota_used_ratio{keyspace=\"1\"} 1\n")
	})
}
