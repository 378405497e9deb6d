package faulty

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

// muteDelay exceeds the timeout of every call. A mute server does reply after
// it, because a host holds resources for each unanswered request.
const muteDelay = 2 * time.Minute

// WrapHandler returns the handler to give to the host.
func (i *Injector) WrapHandler(inner host.Handler) host.Handler {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return &handler{Injector: i, host: i.host, inner: inner}
}

type handler struct {
	*Injector
	host  host.Host
	inner host.Handler
}

func isProbe(request wire.Message) bool {
	query, isQuery := request.(*wire.Query)
	return isQuery && !query.NeedsContacts && !query.NeedsView && query.Read == nil
}

// HandleRequest implements host.Handler.
func (h *handler) HandleRequest(caller host.Caller, request wire.Message, send func(wire.Message)) {
	_, isReconcile := request.(*wire.Reconcile)
	_, isFilterPull := request.(*wire.PullFilter)
	switch behavior := h.GetBehavior(); {
	case behavior == Honest:
		h.inner.HandleRequest(caller, request, send)
	case behavior == Mute, behavior == PingOnly && !isProbe(request), behavior == StalledCopies && (isReconcile || isFilterPull):
		h.falseReplyCount.Add(1)
		h.host.AfterFunc(muteDelay, func() { send(wire.NewFailure(wire.FailureBusy, "the server is mute")) })
	case behavior == FalseLease:
		h.claimLease(caller, request, send)
	default:
		if behavior == BadReplies {
			choices := ListReplyBehaviors()
			behavior = choices[h.host.Random().IntN(len(choices))]
		}
		h.inner.HandleRequest(caller, request, func(reply wire.Message) {
			h.falsify(forger{network: h.network, behavior: behavior, now: h.host.Now()}, request, reply, send)
		})
	}
}

// falsify sends a falsified copy of reply, or reply if the behavior does not affect it.
func (h *handler) falsify(f forger, request, reply wire.Message, send func(wire.Message)) {
	sendFalse := func(message wire.Message) {
		h.falseReplyCount.Add(1)
		send(message)
	}
	forgesContext := f.behavior == UncertifiedViews || f.behavior == UncertifiedPolicies
	switch reply := reply.(type) {
	case *wire.QueryReply:
		query, falsified := request.(*wire.Query), *reply
		isRead := query.Read != nil && !reply.IsRefused && int(query.Context.Keyspace) < len(schemes)
		switch {
		case forgesContext:
			f.forgeContext(&falsified.Context)
			if isRead && f.behavior == UncertifiedPolicies {
				refuseRead(&falsified)
			}
		case f.behavior == FalseContacts && len(reply.Contacts) > 0:
			falsified.Contacts = slices.Clone(reply.Contacts)
			for index := range falsified.Contacts {
				falsified.Contacts[index].Endpoint.ID = newRandomID(h.host.Random())
			}
		case isRead && f.behavior == WrongMessageType:
			sendFalse(&wire.Empty{})
			return
		case isRead && f.behavior == UnsignedRefusal:
			refuseRead(&falsified)
		case isRead && f.behavior == TruncatedPages:
			falsified.IsTruncated, falsified.Groups = true, nil
		case isRead && f.behavior.falsifiesRecords():
			h.falsifyRead(f, query, &falsified, sendFalse)
			return
		default:
			send(reply)
			return
		}
		sendFalse(&falsified)
		return
	case *wire.HeartbeatReply:
		if falsified := *reply; forgesContext {
			f.forgeContext(&falsified.Context)
			sendFalse(&falsified)
			return
		}
	case *wire.DelegatedReadReply:
		// A page has no scheme, so CrossScheme has nothing to falsify.
		if falsified := *reply; f.behavior.falsifiesRecords() && f.behavior != CrossScheme {
			read := &request.(*wire.DelegatedRead).Read
			falsified.Page = *f.forgePage(&target{multihash: read.Multihash}, read.After, nil)
			falsified.IsExhaustive = reply.IsExhaustive && len(reply.Page.Claims) == 0 && !falsified.Page.HasMore
			sendFalse(&falsified)
			return
		}
	case *wire.ReconcileReply:
		size := max(len(reply.Batch.Entries), len(reply.Batch.Leases))
		if falsified := *reply; f.behavior.falsifiesRecords() && len(reply.Batch.Entries) > 0 && size < record.MaxBatchSize {
			falsified.Batch = f.forgeBatch(schemes[reply.Context.Keyspace], reply.Batch)
			sendFalse(&falsified)
			return
		}
	}
	send(reply)
}

func refuseRead(reply *wire.QueryReply) {
	reply.IsRefused, reply.IsLeased, reply.Groups, reply.Authoritative, reply.Standing = true, true, nil, keyspace.Set{}, nil
}

// falsifyRead gives each key that the reader may be asking for a page of invalid
// records. In half of the replies the valid ones follow in the same page.
func (h *handler) falsifyRead(f forger, query *wire.Query, reply *wire.QueryReply, send func(wire.Message)) {
	scheme, prefix := schemes[query.Context.Keyspace], query.Prefix
	if multihash := query.Read.Multihash; len(multihash) > 0 {
		h.AddContent(multihash)
		prefix = keyspace.NewPrefix(scheme.Locate(multihash), keyspace.BitCount)
	}
	keepsValid := h.host.Random().IntN(2) == 0 && f.behavior != EndlessPages && f.behavior != CrossScheme
	h.host.Offload(func() {
		targets, err := h.findTargets(scheme.Version(), prefix)
		if err != nil {
			return // the honest reply stands
		}
		reply.Groups = slices.Clone(reply.Groups)
		for _, t := range targets {
			honest := f.removePage(scheme, t.position, reply)
			if honest != nil && (!keepsValid || !canPrecede(honest)) {
				honest, reply.Standing, reply.Authoritative = nil, nil, reply.Authoritative.Subtract(keyspace.NewPrefix(t.position, keyspace.BitCount).Set())
			}
			sealer := scheme
			if f.behavior == CrossScheme {
				sealer = getOtherScheme(scheme)
			}
			if len(reply.Groups) < wire.MaxGroupCount {
				reply.Groups = append(reply.Groups, sealer.Seal(f.network.ID, t.position, codec.Encode(f.forgePage(t, query.Read.After, honest))))
			}
		}
	}, func() { send(reply) })
}

// removePage removes the group of position from reply, and returns its page or nil.
func (f forger) removePage(scheme record.Scheme, position keyspace.Position, reply *wire.QueryReply) *record.Page {
	for index, group := range reply.Groups {
		var page record.Page
		if data, isMatch := scheme.Open(f.network.ID, position, group); isMatch && codec.Decode(data, &page) == nil {
			reply.Groups = slices.Delete(reply.Groups, index, index+1)
			return &page
		}
	}
	return nil
}
