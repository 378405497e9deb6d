package eventloop

import (
	"math"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/transport/workqueue"
)

// Driver is the outbound socket, the monotonic clock and the goroutines of a loop.
// The loop's scheduling and shedding must use no others, because the simulator
// runs them in virtual time.
type Driver interface {
	// Call is transport.Transport.Call.
	Call(to identity.Endpoint, payload []byte, options transport.CallOptions, done func([]byte, error)) (cancel func(), err error)
	ReadClock() time.Duration
	// StartTimer runs callback after delay, outside the loop.
	StartTimer(delay time.Duration, callback func()) (cancel func())
	GetCoreCount() int
	// NewWorkers returns the workers of a lane.
	NewWorkers(count int) Workers
}

// Workers runs offloaded work, as workqueue.Queue does.
type Workers interface {
	Submit(task func()) bool
	Close()
}

// systemDriver is the Driver of a real process.
type systemDriver struct {
	loop   *Loop
	timers *workqueue.TimerQueue
}

func (systemDriver) ReadClock() time.Duration { return workqueue.ReadClock() }

func (d systemDriver) StartTimer(delay time.Duration, callback func()) (cancel func()) {
	timer := &workqueue.Timer{Callback: callback}
	d.timers.Reset(timer, delay)
	return func() { d.timers.Stop(timer) }
}

func (systemDriver) GetCoreCount() int { return workqueue.GetCoreCount() }

func (systemDriver) NewWorkers(count int) Workers { return workqueue.New(count, math.MaxInt) }

func (l *Loop) setDriver(driver Driver) {
	l.driver, l.sharedWorkers = driver, driver.NewWorkers(max(1, driver.GetCoreCount()/coresPerSharedWorker))
	l.meteredWorkers = driver.NewWorkers(meteredWorkerCount)
	for id, limits := range getLaneLimits(driver.GetCoreCount()) {
		l.lanes[id] = lane{id: laneID(id), laneLimits: limits, workers: driver.NewWorkers(limits.workerCount)}
	}
}
