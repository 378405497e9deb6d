package convert

import (
	"time"

	"github.com/wayfern/wayfern/internal/announce/confirm"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// walkConcurrency and presenceConcurrency bound the requests of one scan in flight.
	walkConcurrency     = 16
	presenceConcurrency = 256
)

// getMinRemainingTime returns the time for which a lease in v2 must last to need no renewal from v1. A
// provider that renews v2 on time has more left, so its records are not written again, although
// its later lease is in v1 half of the time. It is over twice the period of the repeated passes.
func getMinRemainingTime(parameters *config.Parameters) time.Duration {
	return (parameters.RecordLifetime - parameters.ReannounceInterval) * 3 / 4
}

// newPresenceKey returns what v2 must have for converted. minExpiry is in Unix milliseconds.
func newPresenceKey(converted *record.Record, minExpiry int64) wire.PresenceKey {
	return wire.PresenceKey{
		Position: converted.Position, Claim: converted.Entry.Claim.ClaimID, MinExpiry: min(converted.Lease.Expiry, minExpiry), IsWithdrawn: converted.Lease.IsWithdrawal,
	}
}

func isSatisfied(key *wire.PresenceKey, lease *record.Lease) bool {
	if lease.IsWithdrawal != key.IsWithdrawn {
		return lease.IsWithdrawal
	}
	return lease.Expiry >= key.MinExpiry
}

func (h *handler) servePresence(request *wire.Presence, send func(wire.Message)) {
	router := h.peer.Router
	if router.Directory.Absorb(&request.Context); request.Context.Keyspace != newVersion {
		send(wire.NewFailure(wire.FailureUnsupported, "a presence check is for keyspace %d, not %d", newVersion, request.Context.Keyspace))
		return
	}
	if send = replica.Admit(&h.presenceLoad, 1, maxPresenceLoad, send); send == nil {
		return
	}
	holder, now := h.peer.GetHolder(newVersion), router.Now().UnixMilli()
	snapshot, reply := holder.Member.NewSnapshot(), &wire.PresenceReply{IsHeld: make([]bool, len(request.Keys))}
	deadlines := holder.NewDeadlines()
	var err error
	router.Offload(func() {
		for index := 0; index < len(request.Keys) && err == nil; index++ {
			key := &request.Keys[index]
			id := record.NewID(key.Position, key.Claim)
			err = holder.Records.Scan(record.Range{Lower: id[:], Upper: append(id[:], 0)}, now, func(r *record.Record) bool {
				reply.IsHeld[index] = isSatisfied(key, r.Lease) && (r.Lease.IsWithdrawal || !deadlines.IsShort(key.Position, key.MinExpiry)) &&
					snapshot.GetWritableKeys().Contains(key.Position)
				return false
			})
		}
	}, func() {
		if err != nil {
			send(newStoreFailure(newVersion))
			return
		}
		reply.Context, reply.Receipt = holder.NewReplyContext(&request.Context, keyspace.Prefix{}), holder.Member.NewReceipt(snapshot, request.Context.ViewEpoch)
		send(reply)
	})
}

// presence is what the replicas of one record have answered.
type presence struct {
	view *view.View
	// holders counts those that have the record.
	holders  confirm.Tally
	isDenied bool
}

// presenceCheck asks v2's replicas for records, with one request for each server and view.
type presenceCheck struct {
	router      *routing.Router
	records     []record.Record
	needsQuorum bool
	answers     []presence
}

// findMissing passes to done those of records that need a write. With needsQuorum, those are all that no
// write quorum has. Otherwise they are those that one of the 3 closest replicas lacks, or none has shown.
func findMissing(router *routing.Router, records []record.Record, needsQuorum bool, done func(missing []record.Record)) {
	c := &presenceCheck{router: router, records: records, needsQuorum: needsQuorum, answers: make([]presence, len(records))}
	host.ForEach(len(records), walkConcurrency, func(index int, finish func()) {
		router.ResolveSerially(newVersion, records[index].Position, func(v *view.View, _ []identity.Endpoint) {
			c.answers[index].view = v
			finish()
		})
	}, func() { c.askReplicas(func() { done(c.listMissing()) }) })
}

func (c *presenceCheck) listMissing() (missing []record.Record) {
	for index, answer := range c.answers {
		isPresent := answer.holders.HolderCount > 0 && !answer.isDenied
		if c.needsQuorum && answer.view != nil {
			rule := confirm.Rule{Quorums: c.router.Network.GetQuorums(), MemberCount: len(answer.view.Members), SuspectCount: len(answer.view.Suspects)}
			isPresent = rule.IsConfirmed(answer.holders)
		}
		if !isPresent {
			missing = append(missing, c.records[index])
		}
	}
	return missing
}

func (c *presenceCheck) askReplicas(done func()) {
	type target struct {
		server identity.Endpoint
		view   *view.View
	}
	var targets []target
	indexes := map[target][]int{}
	for index, answer := range c.answers {
		replicas := c.router.RankServers(newVersion, c.records[index].Position, answer.view, nil)
		if !c.needsQuorum {
			replicas = replicas[:min(len(replicas), quorum.MinHolderCount)]
		}
		for _, server := range replicas {
			t := target{server, answer.view}
			if indexes[t] = append(indexes[t], index); len(indexes[t]) == 1 {
				targets = append(targets, t)
			}
		}
	}
	host.ForEach(len(targets), presenceConcurrency, func(number int, finish func()) {
		c.askServer(targets[number].server, targets[number].view, indexes[targets[number]], finish)
	}, done)
}

func (c *presenceCheck) askServer(server identity.Endpoint, v *view.View, indexes []int, done func()) {
	request := &wire.Presence{Context: c.router.Directory.NewContext(newVersion, v, nil)}
	_, now := c.router.GetTimeBounds() // a slow clock must not accept a copy that is about to expire
	minExpiry := now.Add(getMinRemainingTime(&c.router.Network.Parameters)).UnixMilli()
	for _, index := range indexes {
		request.Keys = append(request.Keys, newPresenceKey(&c.records[index], minExpiry))
	}
	host.Call(c.router, server, request, c.router.Network.RequestTimeout, func(reply *wire.PresenceReply, err error) {
		defer done()
		if err != nil || !c.router.Directory.Absorb(&reply.Context) || len(reply.IsHeld) != len(indexes) {
			return
		}
		for number, index := range indexes {
			if answer := &c.answers[index]; reply.IsHeld[number] {
				answer.holders.Add(reply.Receipt.IsAcknowledged, reply.Receipt.IsSettled)
			} else {
				answer.isDenied = true
			}
		}
	})
}
