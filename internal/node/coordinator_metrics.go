package node

import (
	"context"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	leading           = newDescription("coordinator_leader", "1 if this coordinator leads.")
	memberCount       = newDescription("members", "Servers in the membership.", "keyspace")
	suspectCount      = newDescription("suspects", "Servers that were lost in a suspected split.", "keyspace")
	spareCount        = newDescription("spare_members", "Renewing members beyond those that a required keyspace needs to confirm writes.", "keyspace")
	affectedKeys      = newDescription("affected_keys_ratio", "Share of the sampled keys of a required keyspace without a quorum for the operation: absence or write.", "keyspace", "operation")
	coordinatorGauges = []*prometheus.Desc{affectedKeys, ready, leading, memberCount, suspectCount, spareCount}
)

// GovernorCollector exports the JSON with which a governor describes its state.
type GovernorCollector interface {
	Describe(descriptions chan<- *prometheus.Desc)
	CollectState(description []byte, metrics chan<- prometheus.Metric)
}

// coordinatorCollector exports a coordinator's state and, on the leader alone,
// that of the network.
type coordinatorCollector struct {
	coordinator *Coordinator
	// governor may be nil.
	governor GovernorCollector
}

// Describe implements prometheus.Collector.
func (c coordinatorCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range coordinatorGauges {
		descriptions <- description
	}
	if c.governor != nil {
		c.governor.Describe(descriptions)
	}
}

// Collect implements prometheus.Collector.
func (c coordinatorCollector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	status, err := c.coordinator.GetStatus(ctx)
	if err != nil {
		sendGauge(metrics, ready, 0)
		return
	}
	sendGauge(metrics, ready, convertFlag(status.IsReady))
	sendGauge(metrics, leading, convertFlag(status.IsLeader))
	if !status.IsLeader {
		return
	}
	network, err := c.coordinator.GetNetworkStatus(ctx)
	if err != nil {
		return
	}
	for _, space := range network.Keyspaces {
		label := strconv.Itoa(int(space.Keyspace))
		sendGauge(metrics, memberCount, float64(space.MemberCount), label)
		sendGauge(metrics, suspectCount, float64(space.SuspectCount), label)
	}
	for _, version := range network.InstalledPolicy.Required.List() {
		sendGauge(metrics, spareCount, float64(status.SpareCounts[version]), strconv.Itoa(int(version)))
	}
	if result, _ := c.coordinator.FindRecentSurvey(ctx); result != nil {
		for _, space := range result.Keyspaces {
			if absence, write := space.GetFailingShares(); space.IsRequired {
				sendGauge(metrics, affectedKeys, absence, strconv.Itoa(int(space.Keyspace)), "absence")
				sendGauge(metrics, affectedKeys, write, strconv.Itoa(int(space.Keyspace)), "write")
			}
		}
	}
	if c.governor != nil {
		c.governor.CollectState(network.Governor, metrics)
	}
}
