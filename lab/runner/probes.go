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
	r.repeat(trafficBin, func() { r.drainProbes(func() {}) })
}

func (r *runner) drainProbes(done func()) {
	r.world.DrainProbes(func(report world.ProbeReport, err error) {
		if r.failOnError("drain the probes", err) {
			return
		}
		if report.IsIncomplete {
			r.events[0].Header.SignedLeasesRecorded = false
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

// recordLease times a lease at the earliest instant at which its provider's
// clock can have shown the time of signing, since it may be sent much later.
func (r *runner) recordLease(lease world.SeenLease) {
	if lease.Provider == world.Operator {
		r.events[0].Header.SignedLeasesRecorded = false
		return
	}
	provider, expiry := r.population.nodes[lease.Provider], r.convertTime(lease.Expiry)
	maxLead := provider.maxClockOffset + scaleDuration(world.ClockStepInterval, max(provider.baseConditions.ClockDrift, 0))
	r.recordAt(min(r.convertTime(lease.Time), expiry-r.parameters.RecordLifetime-maxLead), history.Event{
		LeaseSigned: &history.LeaseSigned{Provider: provider.getPeer(), Expiry: expiry, Addresses: formatAddresses(lease.Addresses)},
	})
}

func (r *runner) recordExposure(exposure world.Exposure) {
	at := r.convertTime(exposure.Time)
	probe := &history.PrivacyProbe{Site: history.SiteV2Message, Peer: history.Peer(exposure.From), Leaked: convertContents(exposure.Contents)}
	if exposure.Keyspace != world.NewVersion {
		probe.Site, probe.Inspected = history.SiteNewPeerMessage, 1
	}
	if exposure.Keyspace != world.NewVersion && exposure.IsWrite {
		// A server's write may be repair, and a client may have been upgraded since.
		if exposure.From == world.Operator {
			return
		}
		if sender := r.population.nodes[exposure.From]; sender.role != config.RoleClient || sender.version != world.NewVersion || at < sender.versionTime {
			return
		}
	}
	r.recordAt(at, history.Event{PrivacyProbe: probe})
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
