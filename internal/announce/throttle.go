package announce

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/routing"
)

const (
	// minWindow and maxWindow bound the bytes of the requests in flight.
	minWindow = 128 << 10
	maxWindow = 32 << 20
	// maxUnthrottledSize lets a single announce pass a bulk transfer.
	maxUnthrottledSize = 2000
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
	// flights is in order of sending.
	flights      []*flight
	waiting      []throttledRequest
	nextSendTime time.Duration
	timer        *host.Timer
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

// submit sends request when there is room.
func (t *throttle) submit(request throttledRequest) {
	if request.size <= maxUnthrottledSize {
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

// flight is a request in the window.
type flight struct {
	size int
	// isOvertaken means that a later request has its reply, so this one has left the link.
	isLate, isOvertaken bool
	timer               *host.Timer
}

func (t *throttle) send(request throttledRequest) {
	f := &flight{size: request.size}
	if !request.send(func(isBusy bool) { t.finish(f, isBusy) }) {
		return
	}
	requestTimeout := t.router.Network.RequestTimeout
	f.timer = host.NewTimer(t.router, func() {
		if f.isLate || f.isOvertaken { // silent servers must not fill the window
			t.remove(f)
		} else {
			f.timer.Schedule(requestTimeout / 4)
		}
		t.markLate(f)
		t.sendWaiting()
	})
	// A prompt request may need a second round trip for a lost packet.
	f.timer.Schedule(queueDelay + min(2*t.router.GetOverdueDelay(request.server), requestTimeout/4))
	t.flights, t.usedSize = append(t.flights, f), t.usedSize+f.size
	if t.maxRate > 0 {
		t.nextSendTime = max(t.nextSendTime, t.router.Uptime()-queueDelay) + time.Duration(f.size)*time.Second/time.Duration(t.maxRate)
	}
}

func (t *throttle) markLate(f *flight) {
	if !f.isLate {
		f.isLate, t.window = true, max(t.window-f.size, minWindow)
	}
}

func (t *throttle) remove(f *flight) {
	f.timer.Stop()
	t.flights, t.usedSize = slices.DeleteFunc(t.flights, func(other *flight) bool { return other == f }), t.usedSize-f.size
}

func (t *throttle) finish(f *flight, isBusy bool) {
	index := slices.Index(t.flights, f)
	if index < 0 {
		return
	}
	for _, earlier := range slices.Clone(t.flights[:index]) {
		if earlier.isOvertaken = true; earlier.isLate {
			t.remove(earlier)
		}
	}
	if t.remove(f); isBusy {
		t.markLate(f)
	} else if !f.isLate && len(t.waiting) > 0 {
		t.window = min(t.window+f.size, maxWindow)
	}
	t.sendWaiting()
}

// isFull reports whether a request is waiting.
func (t *throttle) isFull() bool { return len(t.waiting) > 0 }
