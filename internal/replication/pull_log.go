package replication

import (
	"maps"
	"math"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxLoggedPullCount is enough for several pulls from each member of a region.
	maxLoggedPullCount = 512
	// clockDriftDivisor shortens a caller's age by the 5% of drift that a lease allows for.
	clockDriftDivisor = 20
)

// pullLog is the latest pulls whose records are all still here. One that began after another
// server's restart is as good as that server's own, which its source may not live to answer.
type pullLog struct {
	// startTime is when this process opened the store, and process is its first generation.
	startTime time.Duration
	process   uint64
	// restarts has the latest restart of each member that has reported one.
	restarts map[identity.PeerID]restartBound
	// pulls are valid only while generation is the member's.
	generation uint64
	pulls      []loggedPull
}

type loggedPull struct {
	source    identity.Endpoint
	keys      keyspace.Set
	startTime time.Duration
}

// restartBound is a local uptime by which a process had started.
type restartBound struct {
	process uint64
	time    time.Duration
}

// recordRestart returns the bound of caller's restart. It keeps the earliest one, since the allowance for drift grows with the age.
func (h *Holder) recordRestart(caller identity.PeerID, awaited *wire.AwaitedReplicas) time.Duration {
	age, restarts := time.Duration(awaited.AgeMilliseconds)*time.Millisecond, h.pullLog.restarts
	bound := restartBound{awaited.Process, h.Router.Uptime() - age + age/clockDriftDivisor}
	if known, exists := restarts[caller]; exists && known.process == bound.process {
		bound.time = min(bound.time, known.time)
	} else {
		v := h.Member.GetView()
		maps.DeleteFunc(restarts, func(id identity.PeerID, _ restartBound) bool { return v == nil || v.FindMember(id) == nil })
	}
	restarts[caller] = bound
	return bound.time
}

// logPull adds a finished pull, begun in generation.
func (h *Holder) logPull(generation uint64, pull *session) {
	log := &h.pullLog
	if generation != h.Member.GetGeneration() || pull.outcome.source == nil || pull.outcome.comparedKeys.IsEmpty() {
		return
	}
	if log.generation != generation {
		log.generation, log.pulls = generation, nil
	}
	log.pulls = append(log.pulls[max(len(log.pulls)+1-maxLoggedPullCount, 0):], loggedPull{pull.server, pull.outcome.comparedKeys, pull.startTime})
}

// removeKeys keeps the log valid across the deletion of keys, which has changed the generation from previous to next.
func (log *pullLog) removeKeys(keys keyspace.Set, previous, next uint64) {
	if log.generation != previous {
		return
	}
	log.generation = next
	for i := range log.pulls {
		log.pulls[i].keys = log.pulls[i].keys.Subtract(keys)
	}
}

// newAwaitedReplicas returns the extension for a request of run, or nil unless that follows a restart.
func (h *Holder) newAwaitedReplicas(run *verifierRun) *wire.AwaitedReplicas {
	if h.Member.GetVerification().Causes&membership.CauseRestart == 0 {
		return nil
	}
	age := (h.Router.Uptime() - h.pullLog.startTime).Milliseconds()
	awaited := &wire.AwaitedReplicas{Epoch: h.Member.GetKnownEpoch(), Process: h.pullLog.process, AgeMilliseconds: uint32(min(age, math.MaxUint32))}
	for _, source := range h.listVerificationSources(run) {
		if !source.awaitedKeys.Subtract(run.getSource(source.endpoint.ID).pulledKeys).IsEmpty() && len(awaited.Servers) < wire.MaxAwaitedCount {
			awaited.Servers = append(awaited.Servers, source.endpoint.ID)
		}
	}
	return awaited
}

// appendPulledReplicas adds to departed those of awaited, which may be nil, that this server has pulled in keys since the caller's restart.
func (h *Holder) appendPulledReplicas(departed wire.PossibleHolders, caller identity.PeerID, awaited *wire.AwaitedReplicas, keys keyspace.Set) wire.PossibleHolders {
	if awaited == nil {
		return departed
	}
	restartTime := h.recordRestart(caller, awaited)
	if h.pullLog.generation != h.Member.GetGeneration() {
		return departed
	}
	for _, id := range awaited.Servers {
		pulled := wire.PossibleHolder{LastEpoch: awaited.Epoch}
		for _, pull := range h.pullLog.pulls {
			if pull.source.ID == id && pull.startTime >= restartTime && isUsableResult(pull.keys, pulled.Keys) {
				pulled.Endpoint, pulled.Keys = pull.source, pulled.Keys.Union(pull.keys)
			}
		}
		if !pulled.Keys.IsEmpty() && isReportable(append(departed, pulled)) {
			departed = append(departed, pulled)
		}
	}
	return departed.MapKeys(func(holder wire.PossibleHolder) keyspace.Set { return holder.Keys.Intersect(keys) })
}
