package filtercopy

import (
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxAnswerLoad is about half a second of scans of a full filter.
const maxAnswerLoad = 24

func (c *Copier) checkPull(caller host.Caller, request *wire.PullFilter) *wire.Failure {
	if !c.IsMember(caller.ID, request.Credential) {
		return wire.NewFailure(wire.FailureForbidden, "only a member may pull the key filter")
	}
	for i := 1; i < len(request.Probes); i++ {
		if request.Probes[i].First <= request.Probes[i-1].Last {
			return wire.NewFailure(wire.FailureInvalid, "probe %d of the request does not follow probe %d", i, i-1)
		}
	}
	if request.MaxEntryCount < 1 || request.MaxEntryCount > maxPageSize {
		return wire.NewFailure(wire.FailureInvalid, "the request asks for %d entries, expected 1 to %d", request.MaxEntryCount, maxPageSize)
	}
	if !keyspace.NewOverlay(reconcile.MaxMessageNodeCount).TryAdd(request.Keys) {
		return wire.NewFailure(wire.FailureInvalid, "the keys of the request have more than %d nodes", reconcile.MaxMessageNodeCount)
	}
	return nil
}

// AnswerFilterPull answers one round of another server's pull. The server is fenced before it reads its
// filter, and acknowledges an intent only after the entry is in it. So the reply has every intent of an earlier epoch.
func (c *Copier) AnswerFilterPull(caller host.Caller, request *wire.PullFilter, send func(wire.Message)) {
	if failure := c.checkPull(caller, request); failure != nil {
		send(failure)
		return
	}
	if send = replica.Admit(&c.answerLoad, 1, maxAnswerLoad, send); send == nil {
		return
	}
	if v := c.Router.Directory.AddView(request.Context.View); v != nil && v.Keyspace == c.Version {
		c.Member.Fence(v)
	}
	filter := c.Records.GetFilter()
	reply := &wire.PullFilterReply{Source: c.Member.NewFilterSource(request.Keys, request.Context.ViewEpoch)}
	selection := keyfilter.Selection{Filter: filter, Keys: request.Keys, Cutoff: request.Cutoff, Salt: request.Salt}
	finish := func() {
		reply.Context, reply.FullUntil, reply.Pause = c.NewReplyContext(&request.Context, request.Keys.GetEnclosingPrefix()), filter.GetFullUntil(), c.Budget.GetAnswerPause()
		send(reply)
	}
	if len(request.Probes) == 0 {
		finish()
	} else {
		c.Budget.OffloadAnswer(func() {
			reply.Difference = selection.Compare(request.Probes, request.MaxEntryCount, request.AcceptsBloomFilters)
		}, finish)
	}
}
