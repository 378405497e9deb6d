package link

import (
	"sync"

	"github.com/wayfern/wayfern/internal/transport/workqueue"
)

// Gate blocks goroutines while a node is paused. The zero value is open.
type Gate struct {
	mutex sync.Mutex
	// opened is nil while the gate is open.
	opened chan struct{}
}

// SetPaused closes or opens the gate.
func (g *Gate) SetPaused(isPaused bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isPaused && g.opened == nil {
		g.opened = make(chan struct{})
	} else if !isPaused && g.opened != nil {
		close(g.opened)
		g.opened = nil
	}
}

// Wait returns once the gate is open.
func (g *Gate) Wait() {
	g.mutex.Lock()
	opened := g.opened
	g.mutex.Unlock()
	if opened != nil {
		workqueue.PrepareToBlock()
		<-opened
	}
}
