package runner

import (
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/world"
)

// trafficBin is the length of a traffic sample, and the time between drains.
const trafficBin = time.Second

// probeState accumulates traffic, whose bins several drains can report.
type probeState struct {
	bins     []*trafficSample
	binIndex map[binKey]*trafficSample
}

type binKey struct {
	provider world.NodeID
	end      history.Time
}

type trafficSample struct {
	binKey
	traffic      history.Traffic
	destinations map[world.NodeID]bool
}

func (r *runner) startProbes() {
	r.probes.binIndex = map[binKey]*trafficSample{}
	interval := trafficBin
	if r.lockstep != nil {
		interval = usageInterval
	}
	r.repeat(interval, func() { r.drainProbes(func() {}) })
}

func (r *runner) drainProbes(done func()) {
	r.world.DrainProbes(func(report world.ProbeReport, err error) {
		if r.failOnError("drain the probes", err) {
			return
		}
		if report.IsIncomplete {
			r.events[0].Header.SignedLeasesRecorded = false
		}
		if r.lockstep != nil {
			report = r.summarizeProbes(report)
		}
		for _, lease := range report.Leases {
			r.recordLease(lease)
		}
		for _, exposure := range report.Exposures {
			r.recordExposure(exposure)
		}
		for _, write := range report.Writes {
			r.addWrite(write)
		}
		if report.InspectedCount > 0 {
			r.record(history.Event{PrivacyProbe: &history.PrivacyProbe{Site: history.SiteV2Message, Peer: history.UnknownPeer, Inspected: report.InspectedCount}})
		}
		done()
	})
}

// summarizeProbes keeps the history of one of several machines small. It omits the leases, which
// all machines see, and the traffic unless the scenario limits it. Of the writes that new clients
// may send to the old keyspace, the last one stays.
func (r *runner) summarizeProbes(report world.ProbeReport) world.ProbeReport {
	summary := world.ProbeReport{InspectedCount: report.InspectedCount}
	if r.scenario.Checks.Pacing != (history.PacingLimits{}) {
		summary.Writes = report.Writes
	}
	var lastWrite []world.Exposure
	for _, exposure := range report.Exposures {
		if exposure.Contents = exposure.Contents[:1]; !isOldWrite(exposure) {
			summary.Exposures = append(summary.Exposures, exposure)
		} else if r.isFromNewClient(exposure) && (lastWrite == nil || exposure.Time.After(lastWrite[0].Time)) {
			lastWrite = []world.Exposure{exposure}
		}
	}
	summary.Exposures = append(summary.Exposures, lastWrite...)
	return summary
}

func isOldWrite(exposure world.Exposure) bool {
	return exposure.Keyspace != world.NewVersion && exposure.IsWrite
}

// isFromNewClient excludes servers, whose writes may be repair, and clients that
// have been upgraded since. Another machine restarts its client some time after the plan says so.
func (r *runner) isFromNewClient(exposure world.Exposure) bool {
	if exposure.From == world.Operator || int(exposure.From) >= len(r.population.nodes) {
		return false
	}
	sender, sendTime := r.population.nodes[exposure.From], r.convertTime(exposure.Time)
	if r.lockstep != nil {
		sendTime -= r.parameters.RequestTimeout
	}
	return sender.role == config.RoleClient && sender.version == world.NewVersion && sendTime >= sender.versionTime
}

// recordLease times a lease at the earliest instant at which its provider's
// clock can have shown the time of signing, since it may be sent much later.
func (r *runner) recordLease(lease world.SeenLease) {
	if lease.Provider == world.Operator {
		r.events[0].Header.SignedLeasesRecorded = false
		return
	}
	provider, expiry := r.population.nodes[lease.Provider], r.convertTime(lease.Expiry)
	r.recordAt(min(r.convertTime(lease.Time), r.getEarliestSigningTime(provider, expiry)), history.Event{
		LeaseSigned: &history.LeaseSigned{Provider: provider.getPeer(), Expiry: expiry, Addresses: formatAddresses(lease.Addresses)},
	})
}

func (r *runner) recordExposure(exposure world.Exposure) {
	at := r.convertTime(exposure.Time)
	probe := &history.PrivacyProbe{Site: history.SiteV2Message, Peer: history.Peer(exposure.From), Leaked: convertContents(exposure.Contents)}
	if exposure.Keyspace != world.NewVersion {
		probe.Site, probe.Inspected = history.SiteNewPeerMessage, 1
	}
	if !isOldWrite(exposure) || r.isFromNewClient(exposure) {
		r.recordAt(at, history.Event{PrivacyProbe: probe})
	}
}

func (r *runner) addWrite(write world.Write) {
	key := binKey{write.From, r.convertTime(write.Time).Truncate(trafficBin) + trafficBin}
	bin := r.probes.binIndex[key]
	if bin == nil {
		bin = &trafficSample{binKey: key, traffic: history.Traffic{Provider: history.Peer(write.From), Bin: trafficBin}, destinations: map[world.NodeID]bool{}}
		r.probes.bins, r.probes.binIndex[key] = append(r.probes.bins, bin), bin
	}
	bin.destinations[write.To] = true
	bin.traffic.Requests++
	bin.traffic.Bytes += int64(write.Size)
	bin.traffic.Destinations = len(bin.destinations)
}

func (r *runner) recordTraffic() {
	for _, bin := range r.probes.bins {
		r.recordAt(bin.end, history.Event{Traffic: new(bin.traffic)})
	}
}
