package transport

import (
	"testing"
	"time"
)

func TestOnlyWidespreadLatenessExtendsTimeouts(t *testing.T) {
	const timeout, prompt, late = 25 * time.Millisecond, 2 * time.Millisecond, 500 * time.Millisecond
	var estimator latenessEstimator
	addSamples := func(count, lateInterval int) time.Duration {
		for i := 1; i <= count; i++ {
			if i%lateInterval == 0 {
				estimator.addSample(late, timeout)
			} else {
				estimator.addSample(prompt, timeout)
			}
		}
		return estimator.extendTimeout(timeout)
	}
	if extended := addSamples(200, 20); extended > timeout+10*time.Millisecond {
		t.Errorf("one late server in 20 extends a timeout of %v to %v", timeout, extended)
	}
	if extended := addSamples(60, 1); extended < late {
		t.Errorf("the timeout is %v after three lookups' responses took %v, expected at least that", extended, late)
	}
	if extended := addSamples(100, 1000); extended > timeout+5*time.Millisecond {
		t.Errorf("the timeout is still %v after 100 prompt responses, expected about %v", extended, timeout)
	}
}

func TestSlowHandlerDelaysOnlyTheRetransmissionsOfItsKind(t *testing.T) {
	const roundTrip, replyDelay = 2 * time.Millisecond, 300 * time.Millisecond
	var model RetransmissionModel[int]
	slow := CallOptions{Authenticated: true, Kind: 1}
	model.AddSample(0, &slow, roundTrip)
	initialTimeout, retransmittedCount := model.GetTimeout(0, &slow, 0), 0
	for range 200 {
		isRetransmitted := model.GetTimeout(0, &slow, 0) < replyDelay
		if model.AddReply(0, &slow, ReplyTiming{Delay: replyDelay, IsLossless: true, IsRetransmitted: isRetransmitted}, 0); isRetransmitted {
			retransmittedCount++
		}
		model.AddSample(0, &slow, roundTrip) // excludes the handler
	}
	if retransmittedCount > 12 {
		t.Errorf("%d of 200 calls were retransmitted, expected at most 12", retransmittedCount)
	}
	for _, options := range []CallOptions{{Authenticated: true, Kind: 2}, {Authenticated: true, Kind: 1, IsUrgent: true}} {
		if timeout := model.GetTimeout(0, &options, 0); timeout != initialTimeout {
			t.Errorf("the timeout of kind %d with IsUrgent=%t is %v, expected %v", options.Kind, options.IsUrgent, timeout, initialTimeout)
		}
	}
}

func TestSlowHandlerRaisesTheMargin(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	options, requests := CallOptions{Authenticated: true, Kind: 1}, make(chan Request, 1)
	server.SetHandler(func(request Request) { requests <- request })
	results := startCall(client.Transport, server.endpoint, newPayload(20, 20), options)
	request := <-requests
	waitUntil(t, "the reply is overdue", func() bool {
		client.client.mutex.Lock()
		defer client.client.mutex.Unlock()
		for _, call := range client.client.calls {
			return call.wasPending && time.Since(call.startTime) > maxRetransmitTimeout
		}
		return false
	})
	replyToRequest(request)
	<-results
	client.client.mutex.Lock()
	defer client.client.mutex.Unlock()
	if margin := client.client.timeouts.getMargin(&options).Get(); margin == 0 {
		t.Error("the margin is 0 after an overdue reply")
	}
}
