package node

import (
	"context"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/lookup"
)

// scrapeTimeout lets a scrape return the other metrics while the loop is overloaded.
const scrapeTimeout = 2 * time.Second

func newDescription(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("wayfern_"+name, help, labels, nil)
}

// The descriptions and buckets are shared by all nodes of a process.
var (
	sentBytes        = newDescription("network_sent_bytes_total", "UDP payload bytes sent.")
	receivedBytes    = newDescription("network_received_bytes_total", "UDP payload bytes received.")
	sentPackets      = newDescription("network_sent_packets_total", "UDP packets sent.")
	receivedPackets  = newDescription("network_received_packets_total", "UDP packets received.")
	malformedPackets = newDescription("network_malformed_packets_total", "Received packets that failed parsing or authentication.")
	shedRequests     = newDescription("requests_shed_total", "Requests that were refused before the handler.", "reason")

	ready           = newDescription("ready", "1 if the peer is ready.")
	policySequence  = newDescription("policy_sequence", "Sequence number of the latest known policy.")
	upgradeNeeded   = newDescription("upgrade_needed", "1 if the network refuses the lookups of this software, or is on its way there.")
	providedCIDs    = newDescription("provided_cids", "Content ids that this peer provides.")
	unconfirmedCIDs = newDescription("provider_unconfirmed_cids", "Upper bound of the content ids that are being announced or retried.")
	peakUnconfirmed = newDescription("provider_peak_unconfirmed_cids", "Highest value of provider_unconfirmed_cids since the start.")
	earliestExpiry  = newDescription("provider_earliest_expiry_seconds", "Lower bound of the time until a record of this peer lapses.")
	atRisk          = newDescription("provider_at_risk", "1 if a renewal has failed or is too slow.")
	renewalLag      = newDescription("provider_renewal_lag_seconds", "How far the renewal is behind its schedule.")
	storeEntries    = newDescription("store_entries", "Entries in the store.", "keyspace")
	storeQuota      = newDescription("store_quota_used_ratio", "The larger of the used shares of max_entries and of the part of max_lease_bytes that announces may use.", "keyspace")
	contacts        = newDescription("routing_contacts", "Live contacts in the routing table.", "keyspace")
	leased          = newDescription("membership_leased", "1 if the server holds a membership lease.", "keyspace")
	repairBytes     = newDescription("repair_bytes_total", "Message bytes of the repair, catch-up and handoff sessions that the server started.", "keyspace")
	repairRecords   = newDescription("repair_records_total", "Records that those sessions moved.", "keyspace")
	caughtUp        = newDescription("membership_caught_up", "1 if the server covers every epoch for all its keys.", "keyspace")

	// From 250 µs to 16 s.
	latencyBuckets = subdivideBuckets(prometheus.ExponentialBuckets(250e-6, 2, 17))
)

// transportCollector exports the counters of the socket.
type transportCollector struct{ *process }

// Describe implements prometheus.Collector.
func (c transportCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

// Collect implements prometheus.Collector.
func (c transportCollector) Collect(metrics chan<- prometheus.Metric) {
	statistics := c.loop.GetStatistics()
	if c.getAddedStatistics != nil {
		statistics = statistics.Add(c.getAddedStatistics())
	}
	for description, value := range map[*prometheus.Desc]uint64{
		sentBytes:        statistics.SentBytes,
		receivedBytes:    statistics.ReceivedBytes,
		sentPackets:      statistics.SentPackets,
		receivedPackets:  statistics.ReceivedPackets,
		malformedPackets: statistics.MalformedPackets,
	} {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value))
	}
	shed := c.loop.GetShedCounts()
	for reason, count := range map[string]uint64{"overloaded": shed.Overloaded, "expired": shed.Expired, "rate_limited": shed.RateLimited} {
		metrics <- prometheus.MustNewConstMetric(shedRequests, prometheus.CounterValue, float64(count), reason)
	}
}

// statusCollector exports a snapshot of the peer, taken at each scrape.
type statusCollector struct {
	node *Node
	// isForActivity selects only the gauges of the provider's backlog.
	isForActivity bool
}

// Describe implements prometheus.Collector.
func (statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{ready, policySequence, upgradeNeeded, providedCIDs, unconfirmedCIDs, peakUnconfirmed, earliestExpiry, atRisk, renewalLag, storeEntries, storeQuota, contacts, leased, caughtUp, repairBytes, repairRecords} {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	status, err := c.node.GetStatus(ctx)
	if err != nil {
		sendGauge(metrics, ready, 0)
		return
	}
	sendGauge(metrics, providedCIDs, float64(status.ProvidedCount))
	sendGauge(metrics, unconfirmedCIDs, float64(status.Provider.UnconfirmedCount))
	sendGauge(metrics, peakUnconfirmed, float64(status.Provider.PeakUnconfirmedCount))
	sendGauge(metrics, atRisk, convertFlag(status.Provider.IsAtRisk))
	if c.isForActivity {
		return
	}
	sendGauge(metrics, ready, convertFlag(status.IsReady))
	sendGauge(metrics, policySequence, float64(status.Policy.Sequence))
	sendGauge(metrics, upgradeNeeded, convertFlag(status.UpgradeNotice != nil || status.Policy.Required.Max() > c.node.versions.Max()))
	sendGauge(metrics, renewalLag, status.Provider.RenewalLag.Seconds())
	if expiry := status.Provider.EarliestExpiry; !expiry.IsZero() {
		sendGauge(metrics, earliestExpiry, time.Until(expiry).Seconds())
	}
	for _, space := range status.Keyspaces {
		label := strconv.Itoa(int(space.Keyspace))
		sendGauge(metrics, storeEntries, float64(space.EntryCount), label)
		if space.QuotaRatio != nil {
			sendGauge(metrics, storeQuota, *space.QuotaRatio, label)
		}
		sendGauge(metrics, contacts, float64(space.ContactCount), label)
		sendGauge(metrics, leased, convertFlag(space.IsLeased), label)
		sendGauge(metrics, caughtUp, convertFlag(space.IsCaughtUp), label)
		metrics <- prometheus.MustNewConstMetric(repairBytes, prometheus.CounterValue, float64(space.RepairByteCount), label)
		metrics <- prometheus.MustNewConstMetric(repairRecords, prometheus.CounterValue, float64(space.RepairRecordCount), label)
	}
}

func sendGauge(metrics chan<- prometheus.Metric, description *prometheus.Desc, value float64, labels ...string) {
	metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
}

func convertFlag(isSet bool) float64 {
	if isSet {
		return 1
	}
	return 0
}

// peerMetrics counts the calls of a node's user.
type peerMetrics struct {
	lookups             *prometheus.CounterVec
	lookupDurations     *prometheus.HistogramVec
	stored, unconfirmed prometheus.Counter
}

func newPeerMetrics(n *Node) *peerMetrics {
	labels := []string{"outcome"}
	announces := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "wayfern_announces_total", Help: "Content ids announced on request."}, labels)
	m := &peerMetrics{
		lookups: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "wayfern_lookups_total", Help: "Lookups finished."}, labels),
		lookupDurations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "wayfern_lookup_duration_seconds", Help: "Time from the start of a lookup to its outcome.", Buckets: latencyBuckets,
		}, labels),
		stored:      announces.WithLabelValues("stored"),
		unconfirmed: announces.WithLabelValues("unconfirmed"),
	}
	// A counter that starts at 0 lets rate() see its first increment.
	for _, outcome := range []lookup.Outcome{lookup.Found, lookup.NotFound, lookup.Unavailable, lookup.VersionRefused} {
		m.lookups.WithLabelValues(string(outcome))
	}
	n.registry.MustRegister(announces, m.lookups, m.lookupDurations, statusCollector{node: n})
	n.activityRegistry.MustRegister(announces, m.lookupDurations, statusCollector{node: n, isForActivity: true})
	return m
}

func (m *peerMetrics) observeLookup(outcome lookup.Outcome, elapsed time.Duration) {
	m.lookups.WithLabelValues(string(outcome)).Inc()
	m.lookupDurations.WithLabelValues(string(outcome)).Observe(elapsed.Seconds())
}

// subdivideBuckets splits each bucket of bounds, which double, into four. An estimated
// quantile is then off by at most a quarter, instead of a factor of two.
func subdivideBuckets(bounds []float64) (subdivided []float64) {
	for _, bound := range bounds[:len(bounds)-1] {
		subdivided = append(subdivided, bound, bound*1.25, bound*1.5, bound*1.75)
	}
	return append(subdivided, bounds[len(bounds)-1])
}

func (m *peerMetrics) observeAnnounces(results []announce.Result) {
	for _, result := range results {
		if result.IsStored {
			m.stored.Inc()
		} else {
			m.unconfirmed.Inc()
		}
	}
}
