package completeness

import (
	"slices"
	"sort"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// roundsPerHorizon sets the time between the end of a round and the next.
	roundsPerHorizon = 24
	// requestConcurrency bounds the requests in flight, and those of one epoch.
	requestConcurrency = 16
	// timeoutFactor is the request timeouts that a server has for its walks and presence checks.
	timeoutFactor = 20
	// neighborCount servers on each side of a position include its replica set.
	neighborCount = 6 * keyspace.ReplicaCount
	// minChoiceCount is the closest upgraded replicas among which a request picks one.
	minChoiceCount = 3
)

// Input is what the governor knows in one epoch.
type Input struct {
	// Servers is as in policy.Observation, and is not retained.
	Servers         []policy.Server
	WaivedProviders []identity.PeerID
	// IsDue means that only the sample delays v2's mark.
	IsDue bool
	// Checkpoint is the last result of GetCheckpoint on any leader, for the same WaivedProviders.
	Checkpoint *Checkpoint
}

// Sampler runs the rounds of one leading coordinator. It has no timer, so it stops
// when the leader does, and the next leader continues from Input.Checkpoint.
type Sampler struct {
	host       host.Host
	parameters *config.Parameters
	// current may be over. previous is the last earlier round with a result, or nil.
	current, previous *round
	runningCount      int
}

// NewSampler returns a sampler that calls servers through h.
func NewSampler(h host.Host, parameters *config.Parameters) *Sampler {
	return &Sampler{host: h, parameters: parameters}
}

// Reset discards all rounds.
func (s *Sampler) Reset() { s.current, s.previous = nil, nil }

// Advance runs once per epoch while v2 is on its way to complete, and sends the due requests.
func (s *Sampler) Advance(input Input) {
	now, r := s.host.Uptime(), s.current
	if r == nil || r.isDeciding != input.IsDue || !slices.Equal(r.waivedProviders, input.WaivedProviders) ||
		r.isOver() && !r.hasPassed() && now >= r.updateTime+s.parameters.GetHorizon()/roundsPerHorizon {
		if r != nil && r.hasResult() {
			s.previous = r
		}
		r = newRound(s.host.Random(), input)
		if s.current == nil && input.IsDue && input.Checkpoint != nil && input.Checkpoint.hasAllMisses() {
			r.restore(input.Checkpoint)
			r.updateTime = now
		}
		s.current = r
	}
	if !r.hasResult() || r.maxSampledExpiry == 0 {
		r.maxSampledExpiry = s.host.Now().Add(s.parameters.RecordLifetime + s.parameters.ClockTolerance).UnixMilli()
	}
	r.startRecheck(s.getCutoff())
	for range requestConcurrency - s.runningCount {
		t := r.takeTask(now)
		if t == nil {
			return
		}
		s.send(r, t, input.Servers)
	}
}

func (s *Sampler) send(r *round, t *task, servers []policy.Server) {
	candidates := findUpgradedReplicas(servers, getPosition(t.bounds))
	if len(candidates) == 0 {
		t.postpone(s.getRetryTime(t))
		return
	}
	server := candidates[s.host.Random().IntN(min(minChoiceCount+t.attemptCount, len(candidates)))]
	request := &wire.Sample{Keyspace: newVersion, Bounds: t.bounds, WaivedProviders: r.waivedProviders}
	s.runningCount++
	host.Call(s.host, server, request, timeoutFactor*s.parameters.RequestTimeout, func(reply *wire.SampleReply, err error) {
		if s.runningCount--; err != nil || !isValidReply(reply, t.bounds) {
			t.postpone(s.getRetryTime(t))
		} else {
			r.finishTask(t, reply, s.host.Uptime(), s.getRetryTime(t), s.getCutoff())
		}
	})
}

// getCutoff returns the expiry up to which no reader accepts a record.
func (s *Sampler) getCutoff() int64 {
	return s.host.Now().Add(-s.parameters.ClockTolerance).UnixMilli()
}

// getRetryTime doubles the delay after each attempt, up to the repair interval.
func (s *Sampler) getRetryTime(t *task) time.Duration {
	return s.host.Uptime() + flow.GetBackoff(s.parameters.EpochInterval, s.parameters.RepairInterval, t.attemptCount)
}

// findUpgradedReplicas returns those of the replicas of position in v1 that are also
// members of v2, closest first.
func findUpgradedReplicas(servers []policy.Server, position keyspace.Position) (upgraded []identity.Endpoint) {
	type replica struct {
		*policy.Server
		position keyspace.Position
	}
	middle := sort.Search(len(servers), func(i int) bool { return servers[i].Endpoint.ID.Position().Compare(position) >= 0 })
	var replicas []replica
	for i := max(middle-neighborCount, 0); i < min(middle+neighborCount, len(servers)); i++ {
		if servers[i].Listed.Contains(oldVersion) {
			replicas = append(replicas, replica{&servers[i], servers[i].Endpoint.ID.Position()})
		}
	}
	slices.SortFunc(replicas, func(a, b replica) int { return position.CompareDistance(&a.position, &b.position) })
	for _, r := range replicas[:min(len(replicas), keyspace.ReplicaCount)] {
		if r.Listed.Contains(newVersion) {
			upgraded = append(upgraded, r.Endpoint)
		}
	}
	return upgraded
}

// GetStatus describes the newest round that has a result, or returns nil.
func (s *Sampler) GetStatus() *Status {
	switch {
	case s.current != nil && s.current.hasResult():
		return s.current.describe(s.host.Uptime())
	case s.previous != nil:
		return s.previous.describe(s.host.Uptime())
	}
	return nil
}

// GetCheckpoint returns what the next leader needs to continue, or nil. It must follow Advance.
func (s *Sampler) GetCheckpoint() *Checkpoint { return s.current.getCheckpoint() }

// HasPassed reports whether a sample that began after IsDue has ended without a miss.
func (s *Sampler) HasPassed() bool { return s.current != nil && s.current.hasPassed() }
