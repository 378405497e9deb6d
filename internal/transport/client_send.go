package transport

import (
	"fmt"
	"time"
)

// minRequestOverhead is a lower bound of the bytes of a request packet that are not its fragment.
const minRequestOverhead = requestHeaderSize + sealOverhead + len(addressToken{})

// buildMessage returns the bytes that the call's request fragments carry. A
// first flight is padded so that the expected reply fits the amplification limit.
func buildMessage(call *outboundCall) []byte {
	if len(call.payload) > maxDatagramRequestSize {
		return nil
	}
	if call.options.Authenticated || call.session.hasToken() {
		return call.payload
	}
	replySize := min(call.options.ExpectedReplySize, maxDatagramReplySize)
	replySize += countFragments(replySize, replyFragmentSize) * maxResponseOverhead
	paddedSize := (replySize+amplificationFactor-1)/amplificationFactor - minRequestOverhead
	if paddedSize <= len(call.payload) {
		return call.payload
	}
	message := make([]byte, paddedSize)
	copy(message, call.payload)
	return message
}

// transmit sends the last request fragment and those not in excluded, and
// restarts the timer. It defers to a worker if that needs public-key work.
func (c *client) transmit(call *outboundCall, excluded fragmentSet) {
	c.mutex.Lock()
	if call.isFinished {
		c.mutex.Unlock()
		return
	}
	call.restartTimer()
	session := call.session
	if !session.hasKeys || (call.options.Authenticated && session.needsSignature()) {
		if !call.isQueued {
			call.isQueued = c.workers.Submit(func() { c.runQueuedCall(call, excluded) })
		}
		c.mutex.Unlock()
		return
	}
	body, proof := c.newRequestBody(call), session.proof
	c.mutex.Unlock()

	message := call.message
	if !call.options.Authenticated {
		proof = nil
	} else if body.token == (addressToken{}) {
		message = nil // the server discards fragments until it has issued a token
	}
	excluded &^= 1 << (countFragments(len(message), requestFragmentSize) - 1)
	aead := session.keys.request.newAEAD()
	for _, body.fragment = range splitMessage(message, requestFragmentSize, excluded) {
		if body.fragment.isLast() {
			body.proof = proof
		}
		if err := c.socket.writePacket(sealPacket(aead, session.header[:], &body, len(body.fragment.data)), call.to.Address); err != nil {
			c.mutex.Lock()
			call.lastErr = err
			c.mutex.Unlock()
		}
	}
}

// newRequestBody records a transmission and returns the fields that its packets share.
func (c *client) newRequestBody(call *outboundCall) requestBody {
	if call.startTime.IsZero() {
		call.startTime = time.Now()
		c.sentCalls[call.getID()] = call
	} else {
		call.timestamp = max(call.timestamp+1, uint64(time.Since(call.startTime).Microseconds()))
	}
	body := requestBody{
		sequence:        call.sequence,
		token:           call.session.token,
		timestamp:       call.timestamp,
		timeout:         uint32(min(max(time.Until(call.deadline), 0), 24*time.Hour).Milliseconds() + 1),
		isAuthenticated: call.options.Authenticated,
		finishedCall:    call.session.takeFinishedCall(),
		payloadSize:     len(call.payload),
	}
	if call.replyToken == body.token {
		body.receivedFragments = call.reply.received
	}
	return body
}

func (call *outboundCall) restartTimer() {
	var rtt rttEstimator
	if call.session != nil {
		rtt = call.session.rtt
	}
	call.timer.Reset(min(rtt.getTimeout(call.timeoutCount), time.Until(call.deadline)))
}

func (c *client) handleTimeout(call *outboundCall) {
	c.mutex.Lock()
	call.timeoutCount++
	call.retryCount = 0
	lastErr, excluded := call.lastErr, allFragments
	if call.startTime.IsZero() {
		excluded = 0
	}
	c.mutex.Unlock()
	if time.Now().Before(call.deadline) {
		c.transmit(call, excluded)
		return
	}
	err := fmt.Errorf("%w: no reply from %s within %s", ErrTimeout, call.to.Address, call.options.Timeout)
	if lastErr != nil {
		err = fmt.Errorf("%w (last error: %s)", err, lastErr.Error())
	}
	c.finishCall(call, nil, err)
}

// runQueuedCall does the part of a transmission that the caller's goroutine must not do.
func (c *client) runQueuedCall(call *outboundCall, excluded fragmentSet) {
	session := call.session
	if err := session.agreeKeys(c.network, call.to.ID); err != nil {
		c.finishCall(call, nil, fmt.Errorf("peer id %s is not a usable Ed25519 key: %w", call.to.ID, err))
		return
	}
	c.mutex.Lock()
	session.hasKeys = true
	if token := session.token; call.options.Authenticated && session.needsSignature() {
		c.mutex.Unlock()
		signature := c.key.Sign(newProofPreimage(c.network, call.to.ID, *session.getID(), token))
		c.mutex.Lock()
		if session.token == token && !session.isProven {
			session.proof = &identityProof{c.key.ID(), signature}
		}
	}
	call.isQueued = false
	c.mutex.Unlock()
	c.transmit(call, excluded)
}
