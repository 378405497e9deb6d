package recovery

import (
	"maps"
	"math"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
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
func (rv *Recoverer) recordRestart(caller identity.PeerID, awaited *wire.AwaitedReplicas) time.Duration {
	age, restarts := time.Duration(awaited.AgeMilliseconds)*time.Millisecond, rv.pullLog.restarts
	bound := restartBound{awaited.Process, rv.Router.Uptime() - age + age/clockDriftDivisor}
	if known, exists := restarts[caller]; exists && known.process == bound.process {
		bound.time = min(bound.time, known.time)
	} else {
		v := rv.Member.GetView()
		maps.DeleteFunc(restarts, func(id identity.PeerID, _ restartBound) bool { return v == nil || v.FindMember(id) == nil })
	}
	restarts[caller] = bound
	return bound.time
}

// logPull adds a finished pull, begun in generation.
func (rv *Recoverer) logPull(generation uint64, pull *reconcile.Session) {
	log := &rv.pullLog
	if generation != rv.Member.GetGeneration() || pull.Outcome.ComparedKeys.IsEmpty() {
		return
	}
	if log.generation != generation {
		log.generation, log.pulls = generation, nil
	}
	log.pulls = append(log.pulls[max(len(log.pulls)+1-maxLoggedPullCount, 0):], loggedPull{pull.Server, pull.Outcome.ComparedKeys, pull.StartTime})
}

// NoteDroppedKeys keeps the log valid across the deletion of keys, which has ended the generation previous.
func (rv *Recoverer) NoteDroppedKeys(keys keyspace.Set, previous uint64) {
	log := &rv.pullLog
	if log.generation != previous {
		return
	}
	log.generation = rv.Member.GetGeneration()
	for i := range log.pulls {
		log.pulls[i].keys = log.pulls[i].keys.Subtract(keys)
	}
}

// newAwaitedReplicas returns the extension for a request that asks about servers, or nil unless the verification follows a restart.
func (rv *Recoverer) newAwaitedReplicas(servers []identity.PeerID) *wire.AwaitedReplicas {
	if rv.Member.GetVerification().Causes&membership.CauseRestart == 0 {
		return nil
	}
	age := (rv.Router.Uptime() - rv.pullLog.startTime).Milliseconds()
	return &wire.AwaitedReplicas{
		Servers: servers[:min(len(servers), wire.MaxAwaitedCount)], Epoch: rv.Member.GetKnownEpoch(), Process: rv.pullLog.process, AgeMilliseconds: uint32(min(age, math.MaxUint32)),
	}
}

// appendPulledReplicas adds to departed those of awaited, which may be nil, that this server has pulled in keys since the caller's restart.
func (rv *Recoverer) appendPulledReplicas(departed wire.PossibleHolders, caller identity.PeerID, awaited *wire.AwaitedReplicas, keys keyspace.Set) wire.PossibleHolders {
	if awaited == nil {
		return departed
	}
	restartTime := rv.recordRestart(caller, awaited)
	if rv.pullLog.generation != rv.Member.GetGeneration() {
		return departed
	}
	for _, id := range awaited.Servers {
		pulled := wire.PossibleHolder{LastEpoch: awaited.Epoch}
		for _, pull := range rv.pullLog.pulls {
			if pull.source.ID == id && pull.startTime >= restartTime && reconcile.IsUsableResult(pull.keys, pulled.Keys) {
				pulled.Endpoint, pulled.Keys = pull.source, pulled.Keys.Union(pull.keys)
			}
		}
		if !pulled.Keys.IsEmpty() && isReportable(append(departed, pulled)) {
			departed = append(departed, pulled)
		}
	}
	return departed.MapKeys(func(holder wire.PossibleHolder) keyspace.Set { return holder.Keys.Intersect(keys) })
}
