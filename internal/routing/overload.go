package routing

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// overloadReportLifetime spans two lookups of an occasional client.
	overloadReportLifetime = 30 * time.Second
	// overloadSignLifetime spans one lookup that gets no further reply.
	overloadSignLifetime = 10 * time.Second
)

// overloadReport is a refusal that IsLasting.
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

// IsOverloadConfirmed reports whether several servers have lately reported a lasting overload,
// and no query since the first of those has had a prompt reply.
func (r *Router) IsOverloadConfirmed() bool {
	reports := r.overloadReports
	return len(reports) == quorum.MinHolderCount && r.Uptime()-reports[0].receiveTime < overloadReportLifetime && !r.HasPromptReplySince(reports[0].receiveTime)
}

// recordRefusal follows a FailureBusy of server, whose threshold is 0 for a full queue or a rate limit.
func (r *Router) recordRefusal(server identity.Endpoint, failure *wire.Failure) {
	if failure.Threshold > 0 {
		r.recordOverloadSign()
	}
	if failure.IsLasting {
		r.overloadReports.add(server.ID, r.Uptime())
	}
	r.Limiter.AddRefusal(failure.Threshold)
	r.upkeep.pacer.AddRefusal(r.Uptime())
	r.endSilence(server)
}

// recordOverloadSign follows a refusal, or a late reply of a saturated server.
func (r *Router) recordOverloadSign() { r.overloadSignTime = r.Uptime() }

// HasOverloadSigns implements relay.Topology. One sample sets or clears it, since an occasional
// client has no more before it sends a lookup's other requests.
func (r *Router) HasOverloadSigns() bool {
	return r.overloadSignTime > r.pathDelay.promptReplyTime && r.Uptime()-r.overloadSignTime < overloadSignLifetime
}
