// Package completeness is the leader's side of the proof that a keyspace is complete. A pass has
// upgraded holders scan a whole keyspace, page by page, with package convert. It ends only when every
// page has had no miss. The leader sees no multihash. See journal/proven-completeness.md.
package completeness

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	newVersion keyspace.Version = 2

	// neighborCount servers on each side of a position include its replica set.
	neighborCount = 6 * keyspace.ReplicaCount
	// minChoiceCount is the closest upgraded replicas among which a request picks one.
	minChoiceCount = 3
	// maxRefreshAttemptCount is the replies with misses after which PurposeRefresh leaves a page to its next pass.
	maxRefreshAttemptCount = 3
	// retriesPerInterval bounds the delay of a retry to this part of the repair interval.
	retriesPerInterval = 4
	// Each epoch interval requests pages for one in startDivisor ranges, or for minStartCount if that is more. A mark gets twice as many.
	startDivisor  = 16
	minStartCount = 16
)

// Input is what the governor knows in one epoch.
type Input struct {
	Now  view.Epoch
	Goal Goal
	// Servers is as in policy.Observation, and is not retained.
	Servers         []policy.Server
	WaivedProviders []identity.PeerID
	// Checkpoint is nil, or an earlier result of GetCheckpoint on any leader.
	Checkpoint *Checkpoint
}

// task is the part of one range that is still to be scanned. Each page has its own.
type task struct {
	bounds record.Range
	// attemptCount is the failures of its first page, and misses those of the latest reply.
	attemptCount int
	misses       []identity.PeerID
	// blockedCount is the records of that reply.
	blockedCount int
	dueTime      time.Duration
	// lead is the progress by which a paced pass requests the page early. It is random, so that ranges do not move in step.
	lead uint32
	// runningCount is the requests in flight. The latest was sent to server at requestTime.
	runningCount int
	server       identity.PeerID
	requestTime  time.Duration
	// hasNoHolder means that no replica of the page is upgraded.
	hasNoHolder bool
}

// pass is one scan of a keyspace.
type pass struct {
	Checkpoint
	// tasks has one element for each range, which is nil once that is done.
	tasks []*task
	// updateTime is that of the last reply.
	updateTime time.Duration
	// replyCount replies of this term have taken replyDuration in all.
	replyCount    int
	replyDuration time.Duration
	// cursor is the index of the range that the next epoch checks first.
	cursor int
}

func newPass(checkpoint *Checkpoint, now time.Duration) *pass {
	p := &pass{Checkpoint: *checkpoint, tasks: make([]*task, len(checkpoint.progress)), updateTime: now}
	p.progress = slices.Clone(p.progress)
	for index, progress := range p.progress {
		if progress < finishedProgress {
			p.tasks[index] = &task{bounds: record.NewOffsetRange(p.getOffset(index, progress), p.getOffset(index, finishedProgress)-1)}
		}
	}
	return p
}

// Runner runs the passes of one leading coordinator over one keyspace. It has no timer, so it stops
// when the leader does, and the next leader continues from Input.Checkpoint.
type Runner struct {
	host       host.Host
	parameters *config.Parameters
	scanned    keyspace.Version
	// current is nil without a goal.
	current         *pass
	waivedProviders []identity.PeerID
	// epoch is that of the last Advance with a goal.
	epoch view.Epoch
	// advanceTime is that of the last Advance.
	advanceTime time.Duration
}

// NewRunner returns a runner that calls the holders of the keyspace scanned through h.
func NewRunner(h host.Host, parameters *config.Parameters, scanned keyspace.Version) *Runner {
	return &Runner{host: h, parameters: parameters, scanned: scanned, advanceTime: h.Uptime()}
}

// Advance runs once per epoch, and requests the next page of each range that is due.
func (r *Runner) Advance(input Input) {
	now := r.host.Uptime()
	intervalCount := max(int((now-r.advanceTime)/r.parameters.EpochInterval), 1)
	if r.advanceTime = now; r.current == nil && input.Checkpoint != nil {
		r.current = newPass(input.Checkpoint, now)
	}
	switch p := r.current; {
	case input.Goal.Purpose == PurposeNone:
		r.current = nil
		return
	case p == nil || p.Goal != input.Goal || r.isRefreshDue(input.Now):
		r.current = newPass(newCheckpoint(input.Goal, len(input.Servers), input.Now), now)
	}
	hasNewWaiver := len(input.WaivedProviders) > len(r.waivedProviders)
	r.waivedProviders = slices.Clone(input.WaivedProviders)
	p := r.current
	for _, t := range p.tasks {
		if t != nil && hasNewWaiver {
			t.dueTime = now
		}
	}
	r.epoch = input.Now
	startCount := intervalCount * max(minStartCount, len(p.tasks)/startDivisor)
	if p.Goal.Purpose == PurposeMark {
		startCount *= 2
	}
	for visitCount := 0; visitCount < len(p.tasks) && startCount > 0; visitCount++ {
		if r.isPageDue(p.cursor) {
			r.requestPage(p, p.cursor, input.Servers)
			startCount--
		}
		p.cursor = (p.cursor + 1) % len(p.tasks)
	}
}

// isRefreshDue lets a pass that advances end first. One that only retries is replaced, so that no range delays the others.
func (r *Runner) isRefreshDue(now view.Epoch) bool {
	p := r.current
	return p.Goal.Purpose == PurposeRefresh && now.Since(p.startEpoch) >= r.getMargin()/periodsPerMargin &&
		!slices.ContainsFunc(p.tasks, func(t *task) bool { return t != nil && t.attemptCount < maxRefreshAttemptCount })
}

func (r *Runner) requestPage(p *pass, index int, servers []policy.Server) {
	t := p.tasks[index]
	candidates := findUpgradedReplicas(servers, r.scanned, getPosition(t.bounds.Lower))
	if t.hasNoHolder = len(candidates) == 0; t.hasNoHolder {
		r.postpone(t)
		return
	}
	server := r.chooseHolder(t, candidates)
	request := &wire.Scan{Keyspace: r.scanned, Bounds: t.bounds, WaivedProviders: r.waivedProviders, NeedsQuorum: p.Goal.Purpose != PurposeRefresh}
	requestTime := r.host.Uptime()
	t.runningCount, t.server, t.requestTime = t.runningCount+1, server.ID, requestTime
	host.Call(r.host, server, request, GetPageTimeout(r.parameters), func(reply *wire.ScanReply, err error) {
		if t.runningCount--; p.tasks[index] != t { // another request has finished the page
			return
		}
		if err != nil || !isValidReply(reply, t.bounds) {
			r.postpone(t)
			return
		}
		p.replyCount, p.replyDuration = p.replyCount+1, p.replyDuration+r.host.Uptime()-requestTime
		p.updateTime, p.convertedCount = r.host.Uptime(), p.convertedCount+reply.ConvertedCount
		if len(reply.Misses) > 0 && (request.NeedsQuorum || t.attemptCount+1 < maxRefreshAttemptCount) {
			t.misses, t.blockedCount = reply.Misses, reply.CheckedCount
			r.postpone(t)
			return
		}
		if p.checkedCount += reply.CheckedCount; len(reply.Next) == 0 {
			p.tasks[index], p.progress[index] = nil, finishedProgress
		} else {
			progress := p.getProgress(record.GetOffset(getPosition(reply.Next)))
			lead := r.host.Random().Uint32N(progress - p.progress[index] + 1)
			p.tasks[index], p.progress[index] = &task{bounds: record.Range{Lower: reply.Next, Upper: t.bounds.Upper}, lead: lead}, progress
		}
	})
}

// chooseHolder avoids the server of the latest request for t, and those whose renewals are late.
func (r *Runner) chooseHolder(t *task, candidates []*policy.Server) identity.Endpoint {
	preferred := slices.DeleteFunc(slices.Clone(candidates), func(server *policy.Server) bool {
		return server.Endpoint.ID == t.server || server.Silence > 2*r.parameters.RenewInterval
	})
	if len(preferred) > 0 {
		candidates = preferred
	}
	return candidates[r.host.Random().IntN(min(minChoiceCount+t.attemptCount, len(candidates)))].Endpoint
}

// postpone doubles the delay after each attempt.
func (r *Runner) postpone(t *task) {
	t.dueTime = r.host.Uptime() + flow.GetBackoff(r.parameters.EpochInterval, r.parameters.RepairInterval/retriesPerInterval, t.attemptCount)
	t.attemptCount++
}

// isValidReply keeps a faulty server from inflating the counts, or moving a range backwards or into another.
func isValidReply(reply *wire.ScanReply, bounds record.Range) bool {
	return reply.CheckedCount <= wire.MaxScanCount && reply.ConvertedCount <= reply.CheckedCount-len(reply.Misses) &&
		(len(reply.Next) == 0 || bytes.Compare(bounds.Lower, reply.Next) < 0 && (len(bounds.Upper) == 0 || bytes.Compare(reply.Next, bounds.Upper) < 0))
}

func getPosition(bound []byte) (position keyspace.Position) {
	copy(position[:], bound)
	return position
}

// findUpgradedReplicas returns those of the replicas of position in scanned that are members of v2, closest first.
func findUpgradedReplicas(servers []policy.Server, scanned keyspace.Version, position keyspace.Position) (upgraded []*policy.Server) {
	type replica struct {
		*policy.Server
		position keyspace.Position
	}
	middle := sort.Search(len(servers), func(i int) bool { return servers[i].Endpoint.ID.Position().Compare(position) >= 0 })
	var replicas []replica
	for _, side := range []struct{ first, step int }{{middle - 1, -1}, {middle, 1}} {
		for i, count := side.first, 0; i >= 0 && i < len(servers) && count < neighborCount; i += side.step {
			if servers[i].Listed.Contains(scanned) {
				replicas, count = append(replicas, replica{&servers[i], servers[i].Endpoint.ID.Position()}), count+1
			}
		}
	}
	slices.SortFunc(replicas, func(a, b replica) int { return position.CompareDistance(&a.position, &b.position) })
	for _, r := range replicas[:min(len(replicas), keyspace.ReplicaCount)] {
		if r.Listed.Contains(newVersion) {
			upgraded = append(upgraded, r.Server)
		}
	}
	return upgraded
}

// HasPassed reports whether the pass for the goal of the last Advance has ended.
func (r *Runner) HasPassed() bool { return r.current != nil && r.current.isFinished() }

// GetCheckpoint returns what the next leader needs to continue, or nil.
func (r *Runner) GetCheckpoint() *Checkpoint {
	if r.current == nil {
		return nil
	}
	checkpoint := r.current.Checkpoint
	checkpoint.progress = slices.Clone(checkpoint.progress)
	return &checkpoint
}
