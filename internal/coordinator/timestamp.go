package coordinator

import (
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// timestamper is a leader's state of issuing policy.Timestamps.
type timestamper struct {
	// latest is nil before the first of this term.
	latest *policy.Timestamp
	// signingTime is the uptime at which its signatures were requested, under revisionSequence.
	signingTime      time.Duration
	revisionSequence uint64
}

// timestampRequest asks a coordinator that has applied epoch for a policy.TimeSignature.
type timestampRequest struct {
	epoch          view.Epoch
	policySequence uint64
	lifetime       time.Duration
}

func (r *timestampRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.epoch)
	codec.Uint(c, &r.policySequence)
	codec.Uint(c, &r.lifetime)
}

// refreshTimestamp runs after each epoch, so never before a network's first policy is decided.
func (l *leader) refreshTimestamp() {
	// l.network can be wider. The governor waits by that, also for the timestamps of earlier revisions.
	parameters, now, revisionSequence := &l.configuration.GetChain().GetNetwork().Parameters, l.host.Uptime(), l.configuration.GetSequence()
	if t := &l.timestamper; t.latest != nil && t.revisionSequence == revisionSequence && now+parameters.EpochInterval < t.signingTime+parameters.GetTimestampInterval() {
		return
	}
	request := timestampRequest{epoch: l.roster.GetEpoch(), policySequence: l.roster.GetPolicy().Sequence, lifetime: parameters.GetTimestampLifetime()}
	collected, committee := &policy.Timestamp{PolicySequence: request.policySequence, Lifetime: request.lifetime}, l.network.Coordinators
	// Each signature beyond a majority can replace that of a slow clock.
	var times []int64
	addSignature := func(signature policy.TimeSignature) {
		times = append(times, signature.Time)
		l.addReadings(times, now, l.host.Uptime())
		if collected.Signatures = append(collected.Signatures, signature); len(collected.Signatures) >= committee.GetMajority() {
			l.publishTimestamp(timestamper{latest: collected.SelectLatest(committee.GetMajority()), signingTime: now, revisionSequence: revisionSequence})
		}
	}
	for index, signer := range committee {
		if index == l.index {
			addSignature(l.signTime(&request))
			continue
		}
		l.callService(index, serviceTimestamp, codec.Encode(&request), l.network.RenewInterval, func(reply []byte, err error) {
			var s policy.TimeSignature
			if err == nil && codec.Decode(reply, &s) == nil && s.Index == index && signer.ID.Verify(collected.NewPreimage(l.network.GetHistoryID(), s.Time), s.Signature) {
				addSignature(s)
			}
		})
	}
}

// publishTimestamp confirms, after all its times were read, that the policy of signed is still the latest.
func (l *leader) publishTimestamp(signed timestamper) {
	l.node.ConfirmLeadership(func(isConfirmed bool) {
		isCurrent := signed.latest.PolicySequence == l.roster.GetPolicy().Sequence && signed.revisionSequence == l.configuration.GetSequence()
		if isConfirmed && isCurrent && signed.signingTime >= l.timestamper.signingTime {
			l.timestamper = signed
		}
	})
}

// selectTimestamp returns wire.Grant.Timestamp.
func (l *leader) selectTimestamp(request *wire.Renew) *policy.Timestamp {
	if request.Disk.Keyspace != keyspace.BaseVersion || request.TimestampTime == l.timestamper.latest.GetTime() {
		return nil
	}
	return l.timestamper.latest
}

func (c *Coordinator) signTime(request *timestampRequest) policy.TimeSignature {
	now, unsigned := max(c.host.Now().UnixMilli(), 0), policy.Timestamp{PolicySequence: request.policySequence, Lifetime: request.lifetime}
	return policy.TimeSignature{Index: c.index, Time: now, Signature: c.key.Sign(unsigned.NewPreimage(c.network.GetHistoryID(), now))}
}

func (c *Coordinator) handleTimestamp(payload []byte, reply func(wire.Message)) {
	var request timestampRequest
	if err := codec.Decode(payload, &request); err != nil {
		reply(wire.NewFailure(wire.FailureInvalid, "%v", err))
		return
	}
	c.awaitEpoch(request.epoch, c.network.RenewInterval, func(isApplied bool) {
		if sequence := c.roster.GetPolicy().Sequence; !isApplied || sequence != request.policySequence {
			reply(wire.NewFailure(wire.FailureBusy, "coordinator %d has policy %d in epoch %d, expected policy %d in epoch %d", c.index, sequence, c.roster.GetEpoch(), request.policySequence, request.epoch))
			return
		}
		reply(&wire.Consensus{Payload: codec.Encode(new(c.signTime(&request)))})
	})
}
