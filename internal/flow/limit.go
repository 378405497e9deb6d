package flow

import "time"

const (
	// smallLimit is the lowest while only the caller itself is slow. Below it the callers are many.
	smallLimit = 4
	// calmLimit is the lowest once no reply has met a queue for congestionMemory.
	calmLimit        = 128
	congestionMemory = 3 * time.Second
	maxLimit         = 2048
	// firstReplyMargin and two round trips make the first reply overdue.
	firstReplyMargin = 20 * time.Millisecond
	// minStallTime between two replies is a stall, unless the server names a threshold.
	minStallTime = time.Second
	// fairIncrease is added to the limit in each round, so that those of callers converge.
	fairIncrease = 0.25
	// overloadedIncreaseDivisor keeps many callers from leaving a limit of 1 together.
	overloadedIncreaseDivisor = 6
	// repliesPerOperation is those of a lookup.
	repliesPerOperation = 21
	// A refusal counts as refusalWeight replies with refusalDelay, since two stop a lookup.
	refusalWeight = repliesPerOperation / 2
	refusalDelay  = 3 * LateDelay
	// PreviewDelay is the time in queues that previews accept beyond that of whole lookups, so they get the servers first.
	PreviewDelay = 3 * LateDelay
	// previewReplyWeight is repliesPerOperation over the mean replies of a preview.
	previewReplyWeight = 3
	// longQueueDelay is above the peaks of a steady overload.
	longQueueDelay = 5 * LateDelay / 2
)

// AddReply records how long a call spent in queues, and the threshold that its server named.
func (l *Limiter) AddReply(queueDelay time.Duration, threshold Threshold) {
	l.addSample(queueDelay, threshold, 1)
}

// AddPreviewReply is AddReply for the limiter of previews, to which only the thresholds of FirstBand apply.
func (l *Limiter) AddPreviewReply(queueDelay time.Duration, threshold Threshold) {
	if !threshold.RefusesFirstReads() {
		threshold = 0
	}
	l.addSample(max(queueDelay-PreviewDelay, 0), threshold, previewReplyWeight)
}

// AddRefusal records a call that its server has refused with threshold, which is 0 for a full queue.
func (l *Limiter) AddRefusal(threshold Threshold) {
	l.addSample(refusalDelay, threshold, refusalWeight)
}

func (l *Limiter) addSample(queueDelay time.Duration, threshold Threshold, weight float64) {
	if !l.IsInUse() {
		return
	}
	now := l.Clock()
	elapsed := l.addReply(queueDelay, threshold, weight, now)
	if l.queueDelay >= l.getTargetDelay()/2 {
		if threshold > 0 || elapsed < minStallTime {
			l.queueingTime += elapsed
		}
		l.calmTime = now + congestionMemory
	}
	l.detectSharedOverload(elapsed, now)
	l.updatePathProbe(queueDelay, now)
	l.adaptLimit(queueDelay, weight)
	l.repeats.addReply(l.queueDelay)
}

// getTargetDelay is below the delay at which servers refuse reads, once most are saturated.
// It does not depend on the caller's own state, since one with a lower target would starve.
func (l *Limiter) getTargetDelay() time.Duration {
	if l.hasSaturatedMajority() {
		return PromptDelay
	}
	return LateDelay
}

// adaptLimit moves the limit toward the one at which replies have the target delay. By
// Little's law that is the present one, times the ratio of the two round trips. One round
// of operations makes that change, and at most doubles the limit.
func (l *Limiter) adaptLimit(queueDelay time.Duration, weight float64) {
	target, load, limit := l.getTargetDelay(), float64(l.window.GetLoad()), l.limit
	step := float64(target-queueDelay) / float64(l.RoundTrip+max(target, queueDelay))
	if l.IsCongested() && !l.IsProbingPath() {
		limit = min(limit, load+1)
	}
	if limit >= 2 {
		step += fairIncrease / limit
	} else if step > 0 && l.IsOverloaded() {
		step /= overloadedIncreaseDivisor
	}
	if step < 0 || limit < 2*load+1 {
		limit += step * weight / repliesPerOperation
	}
	l.setLimit(limit)
}

// RaiseLimit follows each reply that is not known to have waited for PromptDelay.
func (l *Limiter) RaiseLimit() {
	if l.IsInUse() && l.limit < calmLimit && l.Clock() >= l.calmTime {
		l.setLimit(calmLimit)
	}
}

// awaitFirstReply follows an arrival. After an idle period nothing is known about the
// servers, so no further operation starts once the first reply is overdue.
func (l *Limiter) awaitFirstReply(now time.Duration) {
	load := l.window.GetLoad()
	if now < l.calmTime {
		return
	}
	if load == 0 {
		l.lateShare, l.queueDelay, l.limit, l.busyTime = 0, 0, 0, now
	}
	if now < l.busyTime+2*l.RoundTrip+firstReplyMargin && l.limit < float64(min(load+1, calmLimit)) {
		l.limit = float64(load + 1)
		l.window.SetLimit(load + 1)
	}
}

func (l *Limiter) setLimit(limit float64) {
	minLimit := float64(smallLimit)
	// A caller that refuses nothing would queue more than the servers do, unless those refuse reads or have long queues.
	if l.IsOverloaded() || l.hasSaturatedMajority() && (l.sampleTime < l.sheddingEnd || l.queueDelay >= longQueueDelay) {
		minLimit = 1
	}
	if l.limit = min(max(limit, minLimit), maxLimit); l.IsProbingPath() {
		l.window.SetLimit(smallLimit)
	} else {
		l.window.SetLimit(int(l.limit))
	}
}

// HasSaturatedServers reports whether servers have recently named thresholds. Requests
// that only save time, or exceed a quorum, are then not worth their load.
func (l *Limiter) HasSaturatedServers() bool { return l.Clock() < l.saturationEnd }

// IsInUse reports whether any operation has been submitted.
func (l *Limiter) IsInUse() bool { return l.limit > 0 }

// IsAtMinimum reports whether so few operations run that they cannot be what delays replies.
func (l *Limiter) IsAtMinimum() bool { return l.window.GetLoad() <= smallLimit }
