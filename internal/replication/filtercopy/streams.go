package filtercopy

import (
	"slices"

	"github.com/wayfern/wayfern/internal/host"
)

// streamTimeoutCount is the request timeouts after which a slow stream no longer delays the next.
const streamTimeoutCount = 2

// streamQueue runs the pulls with large differences one after another. Each then
// finds that the earlier ones have brought most of its entries.
type streamQueue struct {
	// current is the pull that started last, or nil if that has ended.
	current *pull
	waiting []*pull
	timer   *host.Timer
}

func (c *Copier) queueStream(p *pull) {
	if c.streams.waiting = append(c.streams.waiting, p); c.streams.current == nil {
		c.startNextStream()
	}
}

func (c *Copier) startNextStream() {
	q := &c.streams
	if q.timer.Stop(); len(q.waiting) == 0 {
		q.current = nil
		return
	}
	q.current = q.waiting[0]
	q.waiting = slices.Delete(q.waiting, 0, 1)
	q.timer.Schedule(streamTimeoutCount * c.Router.Network.RequestTimeout)
	q.current.startStream()
}

func (c *Copier) endStream(p *pull) {
	if c.streams.current == p {
		c.startNextStream()
	}
}
