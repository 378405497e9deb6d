package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// overloadMemory spans two lookups of an occasional client.
	overloadMemory = 30 * time.Second
	// minBackoffAge leaves the first attempts of a lookup, and a brief refusal, without a backoff.
	minBackoffAge = time.Second
)

// overloadReport is a lasting threshold that refuses first reads.
type overloadReport struct {
	server      identity.PeerID
	receiveTime time.Duration
}

// overloadReports has the latest of up to quorum.MinHolderCount servers, oldest first.
type overloadReports []overloadReport

func (reports *overloadReports) add(server identity.PeerID, now time.Duration) {
	others := slices.DeleteFunc(*reports, func(report overloadReport) bool { return report.server == server })
	*reports = append(slices.Delete(others, 0, max(len(others)+1-quorum.MinHolderCount, 0)), overloadReport{server, now})
}

// recordThreshold follows a reply of server. The slowest servers reply last, so their reports count only while most others agree.
func (r *Router) recordThreshold(server identity.Endpoint, threshold flow.Threshold) {
	r.ServerLoad.AddSample(getLatencyKey(server), threshold, r.Uptime())
	if !threshold.RefusesFirstReads() {
		r.overloadReports = r.overloadReports[:0]
	} else if threshold.IsLasting() && r.ServerLoad.GetEstimate(r.Uptime()).RefusesMostFirstReads() {
		r.overloadReports.add(server.ID, r.Uptime())
	}
}

// IsOverloadConfirmed reports whether several servers have lately refused first reads in a lasting overload, and no reply
// since has shown room for those, nor have most recent ones. One report is enough once no server has served a
// refusable query for flow.OverloadDelay, which a faulty one cannot cause: most others are too busy to refuse.
func (r *Router) IsOverloadConfirmed() bool {
	count := quorum.MinHolderCount
	if r.admissions.getAge() >= flow.OverloadDelay {
		count = 1
	}
	if len(r.overloadReports) < count {
		return false
	}
	load := r.ServerLoad.GetEstimate(r.Uptime())
	return r.Uptime()-r.overloadReports[len(r.overloadReports)-count].receiveTime < overloadMemory && (load.SampleCount == 0 || load.RefusesMostFirstReads())
}

// recordRefusal follows a FailureBusy of server, whose threshold is 0 for a full queue or a rate limit.
func (r *Router) recordRefusal(server identity.Endpoint, failure *wire.Failure) {
	if failure.Threshold > 0 {
		r.recordOverloadSign()
		r.ServerLoad.AddSample(getLatencyKey(server), failure.Threshold.MarkLasting(failure.IsLasting), r.Uptime())
	}
	if failure.IsLasting {
		r.overloadReports.add(server.ID, r.Uptime())
	}
	if r.IsOverloadConfirmed() {
		r.postponeUpkeep()
	}
	r.Limiter.AddRefusal(failure.Threshold)
	r.PreviewLimiter.AddRefusal(failure.Threshold)
	r.upkeep.pacer.AddRefusal(r.Uptime())
	r.endSilence(server)
}

// recordOverloadSign follows a refusal, or a late reply of a saturated server.
func (r *Router) recordOverloadSign() { r.overloadSignTime = r.Uptime() }

// HasOverloadSigns implements relay.Topology. One sample sets or clears it, since an occasional
// client has no more before it sends a lookup's other requests.
func (r *Router) HasOverloadSigns() bool {
	return r.overloadSignTime > r.pathDelay.promptReplyTime && r.Uptime()-r.overloadSignTime < overloadMemory
}

// admissionRun is the refusable queries since the last one that a server has served. The times are uptimes, or 0.
type admissionRun struct{ firstSendTime, lastSendTime time.Duration }

func (a *admissionRun) addQuery(now time.Duration) {
	a.firstSendTime, a.lastSendTime = cmp.Or(a.firstSendTime, now), now
}

func (a *admissionRun) getAge() time.Duration { return a.lastSendTime - a.firstSendTime }

// IsBackingOff reports whether a peer with few lookups must not send a refusable query now. A refusal
// costs about as much as an answer, so it doubles the time between those queries, as a silent peer does.
func (r *Router) IsBackingOff() bool {
	age := r.admissions.getAge()
	return age >= minBackoffAge && r.Uptime() < r.admissions.lastSendTime+min(age, r.Network.RequestTimeout) && r.HasOverloadSigns() && r.Limiter.IsAtMinimum()
}

// IsAwaitingAdmission reports whether the last refusable query may still get a prompt reply, which would end the backoff.
func (r *Router) IsAwaitingAdmission() bool {
	return r.overloadSignTime < r.admissions.lastSendTime && r.Uptime()-r.admissions.lastSendTime < r.latencies.minimum+flow.PromptDelay
}
