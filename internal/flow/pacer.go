package flow

import "time"

const (
	// minPacedLevel keeps one slow or dead server from delaying anything.
	minPacedLevel = 3
	// maxLevel is left after four prompt replies.
	maxLevel = 6
)

// Pacer spaces the requests that no caller waits for. A limit on those in flight would
// not do: one request of each of many peers already overloads their servers. Its level
// rises with each late reply and falls with each prompt one. The zero value is calm.
type Pacer struct {
	level int
	// lateTime, promptTime and timeoutTime are those of the last sample of each kind.
	lateTime, promptTime, timeoutTime time.Duration
}

// AddRefusal records that a server sheds requests. Those have callers that wait, so
// the paced ones yield at once.
func (p *Pacer) AddRefusal(now time.Duration) {
	p.level, p.lateTime = min(p.level+minPacedLevel, maxLevel), now
}

// AddReply records a reply at the monotonic time now.
func (p *Pacer) AddReply(isLate bool, now time.Duration) {
	if isLate {
		p.level, p.lateTime = min(p.level+1, maxLevel), now
	} else {
		p.level, p.promptTime = max(p.level-1, 0), now
	}
}

// AddTimeout records an unanswered request. If another server has replied promptly
// since sendTime, the cause is that server or its link.
func (p *Pacer) AddTimeout(sendTime, now time.Duration) {
	if p.promptTime <= sendTime {
		p.level, p.timeoutTime = min(p.level+1, maxLevel), now
	}
}

// GetInterval returns the time between two requests: 0 when calm, and then a
// quadrupling share of maxInterval.
func (p *Pacer) GetInterval(maxInterval time.Duration) time.Duration {
	if p.level < minPacedLevel {
		return 0
	}
	return maxInterval >> (2 * (maxLevel - p.level))
}

// IsCongested reports whether most requests were late or unanswered, one of them after startTime.
func (p *Pacer) IsCongested(startTime time.Duration) bool {
	return p.level >= minPacedLevel && max(p.lateTime, p.timeoutTime) > startTime
}

// HasLateReplies is IsCongested with a late reply after startTime. Broken links cause only timeouts.
func (p *Pacer) HasLateReplies(startTime time.Duration) bool {
	return p.level >= minPacedLevel && p.lateTime > startTime
}
