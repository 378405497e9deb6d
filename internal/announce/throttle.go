package announce

import (
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/routing"
)

const (
	// minWindow and maxWindow bound the bytes of the requests in flight.
	minWindow = 128 << 10
	maxWindow = 16 << 20
	// maxUnthrottledSize lets a single announce pass a bulk transfer.
	maxUnthrottledSize = 1000
	// queueDelay is the delay that a bulk transfer may add to the median request.
	queueDelay = 100 * time.Millisecond
)

// throttle fits a provider's requests to its link and to the servers. Its window
// grows with each prompt reply and shrinks with each late or busy one.
type throttle struct {
	router *routing.Router
	// maxRate is in bytes per second, or 0 for no limit.
	maxRate int

	window, usedSize int
	waiting          []throttledRequest
	nextSendTime     time.Duration
	timer            *host.Timer
}

type throttledRequest struct {
	server identity.Endpoint
	size   int
	// send returns false if it sent nothing. Otherwise it must call finish once.
	send func(finish func(isBusy bool)) bool
}

func newThrottle(router *routing.Router, maxRate int) *throttle {
	t := &throttle{router: router, maxRate: maxRate, window: 2 * minWindow}
	t.timer = host.NewTimer(router, t.sendWaiting)
	return t
}

// submit sends request when there is room. A nil throttle sends it at once.
func (t *throttle) submit(request throttledRequest) {
	if t == nil || request.size <= maxUnthrottledSize {
		request.send(func(bool) {})
		return
	}
	t.waiting = append(t.waiting, request)
	t.sendWaiting()
}

func (t *throttle) sendWaiting() {
	for len(t.waiting) > 0 && t.usedSize < t.window {
		if delay := t.nextSendTime - t.router.Uptime(); delay > 0 {
			t.timer.Schedule(delay)
			return
		}
		request := t.waiting[0]
		t.waiting[0], t.waiting = throttledRequest{}, t.waiting[1:]
		t.send(request)
	}
}

func (t *throttle) send(request throttledRequest) {
	var cancel func()
	release := func(isPrompt bool) {
		if cancel == nil {
			return
		}
		cancel()
		cancel, t.usedSize = nil, t.usedSize-request.size
		if !isPrompt {
			t.window = max(t.window-request.size, minWindow)
		} else if len(t.waiting) > 0 {
			t.window = min(t.window+request.size, maxWindow)
		}
		t.sendWaiting()
	}
	if !request.send(func(isBusy bool) { release(!isBusy) }) {
		return
	}
	// A late request leaves the window, so that silent servers cannot fill it. A
	// prompt one may need a second round trip for a lost packet.
	promptDelay := queueDelay + min(2*t.router.GetOverdueDelay(request.server), t.router.Network.RequestTimeout/4)
	cancel, t.usedSize = t.router.AfterFunc(promptDelay, func() { release(false) }), t.usedSize+request.size
	if t.maxRate > 0 {
		t.nextSendTime = max(t.nextSendTime, t.router.Uptime()-queueDelay) + time.Duration(request.size)*time.Second/time.Duration(t.maxRate)
	}
}

// isFull reports whether a request is waiting.
func (t *throttle) isFull() bool { return t != nil && len(t.waiting) > 0 }
