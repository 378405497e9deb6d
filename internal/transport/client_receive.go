package transport

import (
	"context"
	"time"

	"github.com/wayfern/wayfern/internal/transport/workqueue"
)

// maxRetryCount bounds the transmissions that a server can trigger between two
// timeouts without progress.
const maxRetryCount = 4

// handlePacket processes a response packet and reports whether it is well-formed.
func (c *client) handlePacket(header *packetHeader, packet []byte) bool {
	c.mutex.Lock()
	call := c.calls[header.call]
	if call == nil || call.packetCount == 0 { // late or duplicate, or its session has no key
		c.mutex.Unlock()
		return true
	}
	session := call.session
	if header.packetType == shortResponseType {
		header.token = call.sentToken
	}
	c.mutex.Unlock()
	scratch := newFlight()
	defer scratch.release()
	if header.token == (addressToken{}) || !openPacket(session.key.getAEAD(), header, packet, &scratch.response) {
		return false
	}
	c.mutex.Lock()
	action := c.applyResponse(call, header, &scratch.response)
	if action == actionTransmit {
		c.transmitAndUnlock(call, nil)
		return true
	}
	reply := call.reply
	if action == actionComplete && session.handshake != nil {
		c.recordPrekeyReply(session)
	}
	c.mutex.Unlock()
	switch action {
	case actionComplete:
		c.finishCall(call, reply.joinFragments(), nil)
	case actionFail:
		c.finishCall(call, nil, ErrReplyEvicted)
	default:
	}
	return true
}

// clientAction is what a response calls for.
type clientAction uint8

const (
	actionNone clientAction = iota
	actionTransmit
	actionComplete
	actionFail
)

// applyResponse needs the lock.
func (c *client) applyResponse(call *outboundCall, header *packetHeader, body *responseBody) clientAction {
	if call.isFinished || call.getID() != header.call { // a reset may have moved it
		return actionNone
	}
	isLate := body.timestamp == 0 || body.kind == kindPending
	c.budget.recordResponse(isLate && call.timeoutCount > 0 && !call.hasResponse && call.options.expectsPromptReply(), workqueue.ReadClock())
	isFirstResponse := !call.hasResponse
	if roundTrip := call.recordResponse(header, body); isFirstResponse && call.options.MayBundle {
		c.bundlePolicy.addRoundTrip(roundTrip - call.bundleWait)
	}
	switch body.kind {
	case kindFragment:
		return call.addReplyFragment(header.token, body)
	case kindRetry:
		if body.timestamp < call.minPartialTimestamp && body.receivedFragments != allFragments {
			break // a kindPending has overtaken it
		}
		if body.receivedFragments&call.getAllFragments()&^call.acknowledgedFragments != 0 {
			call.acknowledgedFragments |= body.receivedFragments
			call.timeoutCount, call.retryCount = 0, 0
		}
		if body.timestamp >= call.minRetryTimestamp && call.takeRetry() {
			call.minRetryTimestamp = call.timestamp + 1
			action := call.planRetry(body.receivedFragments)
			// If the poll has only overtaken a fragment, the reply follows within this round trip.
			if action == actionTransmit && call.sentToken != header.token {
				call.recordSetup(time.Now())
			}
			return action
		}
	case kindUpload, kindDownload:
		if body.offer.ticket != call.ticket {
			c.startTransfer(call, body.offer, body.kind == kindDownload)
		}
	case kindEvicted:
		if !call.isDownloading {
			return actionFail
		}
	case kindPending:
		call.minPartialTimestamp = max(call.minPartialTimestamp, body.timestamp+1)
		if call.isAwaitingReorder && call.reply.count == 0 {
			call.restartTimer()
		}
	}
	return actionNone
}

// recordResponse updates what any response tells about the call and its session.
func (call *outboundCall) recordResponse(header *packetHeader, body *responseBody) (sample time.Duration) {
	session, now := call.session, time.Now()
	sample = now.Sub(call.startTime) - time.Duration(body.timestamp)*tick
	// A read's sample includes the server's queue, so that polls do not add to an overload.
	if call.options.Authenticated || body.kind != kindFragment {
		sample -= time.Duration(body.delay) * tick
	}
	if isReply := body.kind == kindFragment && call.reply.count == 0 || body.kind == kindDownload && !call.isDownloading; isReply {
		timing := ReplyTiming{Delay: now.Sub(call.startTime), IsLossless: body.timestamp == 0 || call.wasPending, IsRetransmitted: call.timeoutCount > 0}
		call.timeouts.addReply(&session.rtt, &call.options, timing, workqueue.ReadClock())
	}
	call.timeouts.lateness.addSample(sample, session.rtt.getTimeout(&call.options, 0))
	session.rtt.addSample(sample)
	call.hasResponse, call.wasPending = true, call.wasPending || body.kind == kindPending
	if header.packetType == longResponseType {
		session.setToken(header.token)
	}
	if body.kind != kindRetry {
		call.unsentFragments = 0
		session.isProven = session.isProven || call.options.Authenticated && header.token == session.token
	}
	return sample
}

// planRetry selects the next flight of a request of which the server holds received.
func (call *outboundCall) planRetry(received fragmentSet) clientAction {
	if received != 0 && call.unsentFragments&^received != 0 {
		return actionTransmit // the rest of the previous flight may still arrive
	}
	call.unsentFragments = call.getAllFragments() &^ received
	if received == 0 || call.unsentFragments == 0 {
		return actionTransmit
	}
	call.awaitReorder()
	return actionNone
}

// takeRetry reports whether the call may transmit before its timer fires.
func (call *outboundCall) takeRetry() bool {
	call.retryCount++
	return call.retryCount <= maxRetryCount
}

func (call *outboundCall) addReplyFragment(token addressToken, body *responseBody) clientAction {
	if token != call.replyToken {
		// Another session instance ran the handler again, so its reply may differ.
		call.reply, call.replyToken = reassembly{}, token
	}
	if !call.reply.addFragment(body.fragment) {
		return actionNone
	}
	call.timeoutCount = 0
	switch {
	case call.reply.isComplete():
		return actionComplete
	case body.timestamp != call.timestamp:
		call.restartTimer() // a later poll has asked for the rest already
	case call.reply.received == newFragmentSet(maxFlightLength):
		return actionTransmit
	default:
		call.awaitReorder()
	}
	return actionNone
}

// startTransfer replaces the call's transfer. Polls continue meanwhile: they keep
// the call cached, detect a restart, and obtain the offer again after a failure.
func (c *client) startTransfer(call *outboundCall, offer transferOffer, isDownload bool) {
	if call.stopTransfer(); c.isExpired(call) {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	call.ticket, call.isDownloading, call.cancelTransfer = offer.ticket, isDownload, cancel
	session := &call.session.sessionSecrets
	c.bulk.startGoroutine(func() {
		upload, downloadSize := call.payload, 0
		if isDownload {
			upload, downloadSize = nil, offer.payloadSize
		} else {
			defer c.bulk.uploads.addDeadline(call.to.Address, call.deadlineUptime)()
		}
		reply, err := c.bulk.runTransfer(ctx, call.to, session, offer, upload, downloadSize)
		if err == nil && isDownload {
			c.finishCall(call, reply, nil)
		} else if c.recordTransferResult(ctx, call, err) {
			c.mutex.Lock()
			c.transmitAndUnlock(call, nil)
		}
	})
}

// recordTransferResult reports whether to poll at once, which is the case after
// the call's first failure: the usual cause is a connection that the server closed.
func (c *client) recordTransferResult(ctx context.Context, call *outboundCall, err error) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if ctx.Err() != nil {
		return false // the call finished or has another transfer
	}
	if err == nil {
		call.timeoutCount = 0
		call.restartTimer()
		return false
	}
	isFirstFailure := call.lastErr == nil
	call.lastErr = err
	call.stopTransfer()
	return isFirstFailure
}
