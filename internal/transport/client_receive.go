package transport

import (
	"context"
	"time"
)

// maxRetryCount bounds the transmissions that a server can trigger between two timeouts.
const maxRetryCount = 4

// handlePacket processes a response packet and reports whether it is well-formed.
func (c *client) handlePacket(packet []byte) bool {
	if len(packet) < responseHeaderSize+sealOverhead {
		return false
	}
	c.mutex.Lock()
	call := c.sentCalls[callID(packet[1:])]
	c.mutex.Unlock()
	if call == nil {
		return true // late or duplicate
	}
	var body responseBody
	if !openPacket(&call.session.keys.response, packet, responseHeaderSize, &body) {
		return false
	}
	if action := c.applyResponse(call, &body); action != nil {
		action()
	}
	return true
}

// applyResponse updates the call and returns what to do without the lock, or nil.
func (c *client) applyResponse(call *outboundCall, body *responseBody) (action func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if call.isFinished {
		return nil
	}
	session := call.session
	session.rtt.addSample(time.Since(call.startTime) - time.Duration(body.timestamp+body.delay)*time.Microsecond)
	session.setToken(body.token)
	if call.options.Authenticated && body.kind != kindRetry {
		session.isProven, session.proof = true, nil
	}
	switch body.kind {
	case kindFragment:
		return c.addReplyFragment(call, body)
	case kindRetry:
		if body.timestamp >= call.minRetryTimestamp && call.takeRetry() {
			call.minRetryTimestamp = call.timestamp + 1
			return func() { c.transmit(call, body.receivedFragments) }
		}
	case kindUpload, kindDownload:
		if body.offer.ticket != call.ticket {
			c.startTransfer(call, body.offer, body.kind == kindDownload)
		}
	case kindEvicted:
		if !call.isDownloading {
			return func() { c.finishCall(call, nil, ErrReplyEvicted) }
		}
	case kindPending:
	}
	return nil
}

// takeRetry reports whether the call may transmit before its timer fires.
func (call *outboundCall) takeRetry() bool {
	call.retryCount++
	return call.retryCount <= maxRetryCount
}

func (c *client) addReplyFragment(call *outboundCall, body *responseBody) (action func()) {
	if body.token != call.replyToken {
		// Another session instance ran the handler again, so its reply may differ.
		call.reply, call.replyToken = reassembly{}, body.token
	}
	if !call.reply.addFragment(body.fragment) {
		return nil
	}
	if call.reply.isComplete() {
		reply := call.reply.joinFragments()
		return func() { c.finishCall(call, reply, nil) }
	}
	call.timeoutCount = 0
	call.restartTimer()
	return nil
}

// startTransfer replaces the call's transfer. Polls continue meanwhile: they keep
// the call cached, detect a restart, and obtain the offer again after a failure.
func (c *client) startTransfer(call *outboundCall, offer transferOffer, isDownload bool) {
	call.stopTransfer()
	ctx, cancel := context.WithCancel(context.Background())
	call.ticket, call.isDownloading, call.cancelTransfer = offer.ticket, isDownload, cancel
	c.bulk.startGoroutine(func() {
		upload, downloadSize := call.payload, 0
		if isDownload {
			upload, downloadSize = nil, offer.payloadSize
		}
		reply, err := c.bulk.runTransfer(ctx, call.to, offer, upload, downloadSize)
		if err == nil && isDownload {
			c.finishCall(call, reply, nil)
		} else if c.recordTransferResult(ctx, call, err) {
			c.transmit(call, allFragments)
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
