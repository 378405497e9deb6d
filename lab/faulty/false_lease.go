package faulty

import (
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

// claimLease serves request with the behavior FalseLease.
func (h *handler) claimLease(caller host.Caller, request wire.Message, send func(wire.Message)) {
	switch original := request.(type) { // so that the server attaches its timestamp, however old
	case *wire.Query:
		if changed := *original; changed.TimestampRequest != nil {
			changed.TimestampRequest, request = &wire.TimestampRequest{}, &changed
		}
	case *wire.Heartbeat:
		if changed := *original; changed.TimestampRequest != nil {
			changed.TimestampRequest, request = &wire.TimestampRequest{}, &changed
		}
	}
	h.inner.HandleRequest(caller, request, func(reply wire.Message) {
		switch honest := reply.(type) {
		case *wire.QueryReply:
			falsified := *honest
			falsified.IsLeased, falsified.Timestamp, reply = true, h.forgeTimestamp(honest.Timestamp), &falsified
			h.falseReplyCount.Add(1)
		case *wire.HeartbeatReply:
			falsified := *honest
			falsified.Timestamp, reply = h.forgeTimestamp(honest.Timestamp), &falsified
			h.falseReplyCount.Add(1)
		}
		send(reply)
	})
}

func (h *handler) forgeTimestamp(authentic *policy.Timestamp) *policy.Timestamp {
	if authentic == nil || h.host.Random().IntN(2) == 0 {
		return authentic
	}
	forged := *authentic
	forged.Signatures = slices.Clone(authentic.Signatures)
	for index := range forged.Signatures {
		forged.Signatures[index].Time = h.host.Now().UnixMilli()
	}
	return &forged
}
