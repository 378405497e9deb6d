package simulation

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"github.com/wayfern/wayfern/internal/eventloop"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/wire"
)

// CPU times on a core of speed 1. journal/simulated-capacity.md has their sources.
const (
	// initiationTime is a key generation and a key agreement. Each end of a
	// handshake also needs a second key agreement.
	initiationTime   = 70 * time.Microsecond
	keyAgreementTime = 43 * time.Microsecond
	// prekeyCheckTime is identity.Prekey.Verify.
	prekeyCheckTime = 52 * time.Microsecond
	// callbackTime is a callback of the event loop or a timer.
	callbackTime = 8 * time.Microsecond
	// storeAccessTime is offloaded work, apart from the records that it receives.
	storeAccessTime = 25 * time.Microsecond
	// recordByteTime verifies and stores one byte of a write or a reconciliation.
	recordByteTime = 200 * time.Nanosecond
)

// socketCapacity is the datagrams in a socket's buffer of 4 MiB.
const socketCapacity = 4096

// process is a node's real event loop, with its lanes and its shedding, on the
// cores of a machine. It implements host.Host.
type process struct {
	eventloop.Stepped
	linked *linkedHost
	// inbound has requests, and outbound has responses.
	inbound, outbound socket
	timers            *jobQueue
	// recordTime is the work for the message of the running callback. The next Offload is charged with it.
	recordTime time.Duration
	// syncDelay is the wait for the disk of the job that is being submitted.
	syncDelay time.Duration
}

// socket is a receive buffer and the goroutine that reads it.
type socket struct {
	reader      *jobQueue
	packetCount int
}

func newProcess(h *linkedHost) *process {
	m := h.node.machine
	p := &process{linked: h, inbound: socket{reader: m.newJobQueue(h)}, outbound: socket{reader: m.newJobQueue(h)}, timers: m.newJobQueue(h)}
	runner := m.newThread(h, func() bool {
		p.recordTime = 0
		m.charge(callbackTime)
		return p.Step()
	})
	p.Stepped = eventloop.NewStepped(h.Endpoint().ID, driver{p}, &h.node.shard.Calls, p, func() { m.wake(runner) })
	return p
}

// Now implements host.Host.
func (p *process) Now() time.Time { return p.linked.Now() }

// Uptime implements host.Host.
func (p *process) Uptime() time.Duration { return p.linked.Uptime() }

// Random implements host.Host.
func (p *process) Random() *rand.Rand { return p.linked.Random() }

// GetPrekey implements host.Host.
func (p *process) GetPrekey() identity.Prekey { return p.linked.GetPrekey() }

// HandleRequest implements host.Handler.
func (p *process) HandleRequest(caller host.Caller, request wire.Message, send func(wire.Message)) {
	h := p.linked
	if caller.Address == h.Endpoint().Address { // the event loop has bypassed the transport
		h.observe(h.node, request, wire.Encode(request))
	}
	p.expectRecords(request, request)
	h.handler.HandleRequest(caller, request, func(reply wire.Message) {
		h.observe(h.world.addresses[caller.Address], reply, wire.Encode(reply))
		send(reply)
	})
}

// Call implements host.Host.
func (p *process) Call(to identity.Endpoint, request wire.Message, options host.CallOptions, done func(wire.Message, error)) (cancel func()) {
	if h := p.linked; to.ID == h.Endpoint().ID { // the loop bypasses its driver
		h.observe(h.node, request, wire.Encode(request))
	}
	return p.Stepped.Call(to, request, options, func(reply wire.Message, err error) {
		if err == nil {
			p.expectRecords(request, reply)
		}
		done(reply, err)
	})
}

// expectRecords sets recordTime for received, which is request or its reply.
func (p *process) expectRecords(request, received wire.Message) {
	if class := wire.GetClass(request); class == wire.ClassWrite || class == wire.ClassReconcile {
		p.recordTime = time.Duration(len(wire.Encode(received))) * recordByteTime
	}
}

func (p *process) receive(f *flight) {
	s, m := &p.inbound, p.linked.node.machine
	if f.isResponse {
		s = &p.outbound
	}
	if f.arrivedCount = min(f.arrivedCount, socketCapacity-s.packetCount, cmp.Or(m.QueueLength, math.MaxInt)-m.packetCount); f.arrivedCount == 0 {
		return
	}
	p.countWaiting(s, f.arrivedCount)
	arrivalTime := m.shard.Elapsed()
	s.reader.push(func() {
		f.queueDelay = m.readClock() - arrivalTime
		p.countWaiting(s, -f.arrivedCount)
		m.charge(m.getPacketTime(f.arrivedCount))
		if f.isResponse || f.queueDelay <= transport.MaxQueueDelay {
			f.handle()
		}
	})
}

func (p *process) countWaiting(s *socket, change int) {
	s.packetCount += change
	p.linked.node.machine.packetCount += change
}

// closeSockets discards the datagrams that a crashed process has not read.
func (p *process) closeSockets() {
	p.countWaiting(&p.inbound, -p.inbound.packetCount)
	p.countWaiting(&p.outbound, -p.outbound.packetCount)
}

func (p *process) startTimer(delay time.Duration, callback func()) (cancel func()) {
	cancelTimer := p.linked.AfterFunc(delay, func() {
		p.timers.push(func() {
			if callback != nil {
				p.linked.charge(callbackTime)
				callback()
			}
		})
	})
	return func() {
		cancelTimer()
		callback = nil
	}
}

// driver implements eventloop.Driver.
type driver struct{ *process }

func (d driver) Call(to identity.Endpoint, payload []byte, options transport.CallOptions, done func([]byte, error)) (cancel func(), err error) {
	return d.linked.startCall(to, decodeMessage(payload), payload, options, done), nil
}

func (d driver) ReadClock() time.Duration { return d.linked.getTrueTime() }

func (d driver) StartTimer(delay time.Duration, callback func()) (cancel func()) {
	return d.startTimer(delay, callback)
}

func (d driver) GetCoreCount() int { return d.linked.node.machine.CoreCount }

func (d driver) NewWorkers(int) eventloop.Workers {
	return &workers{process: d.process, queue: d.linked.node.machine.newJobQueue(d.linked)}
}

// workers is the workers of a lane, which share one time slice as the real ones do.
type workers struct {
	process *process
	queue   *jobQueue
}

// Submit implements eventloop.Workers.
func (w *workers) Submit(task func()) bool {
	h, cpuTime, syncDelay := w.process.linked, storeAccessTime+w.process.recordTime, w.process.syncDelay
	for w.process.recordTime, w.process.syncDelay = 0, 0; cpuTime > timeSlice; cpuTime -= timeSlice {
		w.queue.push(func() { h.charge(timeSlice) })
	}
	w.queue.push(func() {
		if h.charge(cpuTime); syncDelay > 0 {
			h.AfterFunc(h.node.machine.jobTime+syncDelay, task)
		} else {
			task()
		}
	})
	return true
}

// Close implements eventloop.Workers.
func (*workers) Close() {}
