package workqueue

import (
	"errors"
	"math"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// eventBatchLength is the most events that one system call returns.
	eventBatchLength = 64
	// alarmResolution lets the alarms that are due at about the same time share a wake-up.
	alarmResolution = 250 * time.Microsecond
	// maxWatchCount bounds the sockets of a poller. Go divides the threads equally between busy
	// goroutines, so a process with many peers needs many pollers to keep up with their workers.
	maxWatchCount = 8
)

// poller runs the handlers of its descriptors and alarms on one goroutine, the runner. It
// has an epoll instance of its own, for which the runner waits in the runtime's. With a
// socket in the runtime's instance, each sent packet would wake an idle thread to report
// that the socket is writable. A timer of the runtime wakes up to three threads: one that
// starts a goroutine, one that looks for work, and the monitor.
type poller struct {
	epoll, timer int
	// sourceCounts is by sourceKind. registry.mutex guards it.
	sourceCounts [2]int

	mutex   sync.Mutex
	watches map[int32]*source
	alarms  timerHeap
	ready   FIFO[*source]
	// runner is the current runner's duplicate of epoll, or nil once the poller is closed.
	runner *os.File
	// isAwake means that the runner will update timer before it waits.
	isAwake bool
	// wakeTime is when timer expires, or math.MaxInt64.
	wakeTime time.Duration
	// now is the latest reading of the clock by the runner.
	now    time.Duration
	events [eventBatchLength]unix.EpollEvent
}

// registry has the open pollers of the process.
var registry struct {
	mutex   sync.Mutex
	pollers []*poller
}

type sourceKind uint8

const (
	kindWatch sourceKind = iota
	kindAlarm
)

type sourceState uint8

const (
	sourceIdle sourceState = iota
	sourceQueued
	sourceRunning
	// sourceDueAgain has had an event while its handler runs.
	sourceDueAgain
)

// source is a descriptor or an alarm. poller.mutex guards its mutable fields.
type source struct {
	poller *poller
	kind   sourceKind
	// handle is nil once the source is closed. It reports whether it must run again.
	handle func() (hasMore bool)
	state  sourceState
	// running counts the handler while it runs.
	running sync.WaitGroup
}

// attach assigns s to the poller with the fewest sources of its kind. It opens another
// while there are fewer pollers than threads, or if all are full.
func (s *source) attach() error {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	for _, p := range registry.pollers {
		if s.poller == nil || p.sourceCounts[s.kind] < s.poller.sourceCounts[s.kind] {
			s.poller = p
		}
	}
	if s.poller == nil || s.poller.sourceCounts[s.kind] > 0 && len(registry.pollers) < GetCoreCount() || s.kind == kindWatch && s.poller.sourceCounts[kindWatch] >= maxWatchCount {
		if added, err := openPoller(); err == nil {
			s.poller, registry.pollers = added, append(registry.pollers, added)
		} else if s.poller == nil {
			return err
		}
	}
	s.poller.sourceCounts[s.kind]++
	return nil
}

// detach runs remove under the poller's lock, and closes the poller with its last source.
// Only its first call has an effect.
func (s *source) detach(remove func()) {
	p := s.poller
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if s.handle == nil {
		return
	}
	s.handle = nil
	remove()
	if p.sourceCounts[s.kind]--; p.sourceCounts == [2]int{} {
		registry.pollers = slices.DeleteFunc(registry.pollers, func(open *poller) bool { return open == p })
		p.replaceRunner(nil)
		p.closeDescriptors()
	}
}

func openPoller() (p *poller, err error) {
	p = &poller{timer: -1, watches: map[int32]*source{}, wakeTime: math.MaxInt64}
	if p.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC); err == nil {
		err = errors.Join(unix.SetNonblock(p.epoll, true), p.addDescriptor(p.timer)) // the runtime polls only nonblocking files
	}
	if err == nil {
		err = p.startRunner()
	}
	if err != nil {
		p.closeDescriptors()
		return nil, os.NewSyscallError("open a poller", err)
	}
	return p, nil
}

func (p *poller) closeDescriptors() { _, _ = unix.Close(p.epoll), unix.Close(p.timer) } // neither has data to lose

func (p *poller) addDescriptor(descriptor int) error {
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(descriptor)})
}

// startRunner needs the lock.
func (p *poller) startRunner() error {
	descriptor, err := unix.FcntlInt(uintptr(p.epoll), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	runner := os.NewFile(uintptr(descriptor), "epoll")
	if err := runner.SetReadDeadline(time.Time{}); err != nil { // the runtime could not register it
		return errors.Join(err, runner.Close())
	}
	p.replaceRunner(runner)
	go func() {
		defer runner.Close()
		raw, _ := runner.SyscallConn()                                  // the file is not nil
		_ = raw.Read(func(uintptr) bool { return p.runRounds(runner) }) // fails once the runner is replaced
	}()
	return nil
}

// replaceRunner ends the current runner, as soon as it is not in a handler. It needs the lock.
func (p *poller) replaceRunner(next *os.File) {
	if p.runner != nil {
		_ = p.runner.SetReadDeadline(time.Unix(1, 0)) // startRunner has checked that the file has deadlines
	}
	p.runner = next
}

// runRounds runs handlers until none is ready. Each round runs a source once, and the
// sockets before the alarms, so that a reply precedes its call's timeout.
func (p *poller) runRounds(runner *os.File) (isReplaced bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.runner == runner {
		p.isAwake = true
		p.queueEvents()
		for count := p.ready.Len(); count > 0 && p.runner == runner; count-- {
			p.runSource(p.ready.Pop())
		}
		if p.runner != runner {
			break
		}
		if p.ready.Len() == 0 {
			p.isAwake = false
			p.updateTimer()
			return false
		}
		// The monitor ends the time slice. If the runner yielded, it would read only one
		// batch for each slice of a busy worker, and requests would queue in the kernel.
		p.mutex.Unlock()
		WakeMonitor()
		p.mutex.Lock()
	}
	if p.runner != nil && p.ready.Len() > 0 { // the source that blocked this runner is due again
		p.setTimer(0)
	}
	return true
}

// queueEvents needs the lock.
func (p *poller) queueEvents() {
	for count := uintptr(eventBatchLength); count == eventBatchLength; {
		var errno unix.Errno
		count, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&p.events)), eventBatchLength, 0, 0, 0) //nolint:gosec // the layout is that of the kernel
		if errno != 0 {
			panic(os.NewSyscallError("epoll_pwait", errno)) // the arguments are valid, and a call without a timeout is not interrupted
		}
		for _, event := range p.events[:count] {
			if s := p.watches[event.Fd]; s != nil {
				p.queueSource(s)
			}
		}
	}
	for p.now = ReadClock(); len(p.alarms) > 0 && p.alarms[0].deadline <= p.now; {
		p.alarms.removeFirst().Callback()
	}
}

// queueSource needs the lock.
func (p *poller) queueSource(s *source) {
	switch s.state {
	case sourceIdle:
		s.state = sourceQueued
		p.ready.Push(s)
	case sourceRunning:
		s.state = sourceDueAgain
	default:
	}
}

// runSource needs the lock, and releases it during the handler.
func (p *poller) runSource(s *source) {
	handle := s.handle
	if handle == nil {
		return
	}
	s.state = sourceRunning
	s.running.Add(1)
	p.mutex.Unlock()
	hasMore := handle()
	p.mutex.Lock()
	s.running.Done()
	hasMore = hasMore || s.state == sourceDueAgain
	if s.state = sourceIdle; hasMore {
		p.queueSource(s)
	}
}

// updateTimer makes timer expire by the first alarm, and at most maxEarlyWakeup before it. It needs the lock.
func (p *poller) updateTimer() {
	deadline := time.Duration(math.MaxInt64)
	if len(p.alarms) > 0 {
		deadline = (min(p.alarms[0].deadline, math.MaxInt64/2) + alarmResolution - 1).Truncate(alarmResolution)
	}
	if !p.isAwake && p.ready.Len() == 0 && (p.wakeTime <= p.now || deadline < p.wakeTime || deadline-p.wakeTime > maxEarlyWakeup) {
		p.setTimer(deadline)
	}
}

// setTimer needs the lock.
func (p *poller) setTimer(deadline time.Duration) {
	var setting unix.ItimerSpec // zero stops the timer
	if p.wakeTime = deadline; deadline != math.MaxInt64 {
		setting.Value = unix.NsecToTimespec(int64(min(max(deadline-ReadClock(), 1), math.MaxInt32*time.Second)))
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0) //nolint:gosec // the arguments are valid
}

// PrepareToBlock must precede any wait on a goroutine that may be running the handler of a
// Watch or an Alarm. It moves the other handlers to new goroutines, so it is for rare waits.
func PrepareToBlock() {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	for _, p := range registry.pollers {
		if p.mutex.Lock(); p.isAwake {
			_ = p.startRunner() // without a descriptor, the other handlers wait too
		}
		p.mutex.Unlock()
	}
}

// Watch runs a handler whenever a descriptor becomes readable.
type Watch struct {
	source
	descriptor int
}

// NewWatch runs handle, one call at a time, if descriptor has data, after new data, and
// after handle has returned true. Other handlers wait for it, so it must not block.
// descriptor must stay open until Close.
func NewWatch(descriptor int, handle func() (hasMore bool)) (*Watch, error) {
	w := &Watch{source{kind: kindWatch, handle: handle}, descriptor}
	if err := w.attach(); err != nil {
		return nil, err
	}
	w.poller.mutex.Lock()
	w.poller.watches[int32(descriptor)] = &w.source
	err := w.poller.addDescriptor(descriptor)
	if w.poller.mutex.Unlock(); err != nil {
		w.Close()
		return nil, os.NewSyscallError("epoll_ctl", err)
	}
	return w, nil
}

// Close keeps the handler from starting again. It may be called more than once, and by the handler.
func (w *Watch) Close() {
	w.detach(func() {
		delete(w.poller.watches, int32(w.descriptor))
		_ = unix.EpollCtl(w.poller.epoll, unix.EPOLL_CTL_DEL, w.descriptor, nil) // fails only if it was never added
	})
}

// Wait follows Close, and returns once the handler is not running.
func (w *Watch) Wait() { w.running.Wait() }

// polledAlarm is an Alarm on a poller.
type polledAlarm struct {
	source
	timer Timer
}

// NewAlarm returns a stopped alarm. Other handlers wait for callback, so it must not block.
func NewAlarm(callback func()) Alarm {
	a := &polledAlarm{source: source{kind: kindAlarm, handle: func() bool {
		callback()
		return false
	}}}
	if a.attach() != nil {
		return newRuntimeAlarm(callback)
	}
	a.timer.Callback = func() { a.poller.queueSource(&a.source) }
	return a
}

func (a *polledAlarm) Set(deadline time.Duration) {
	a.poller.mutex.Lock()
	defer a.poller.mutex.Unlock()
	if a.handle != nil {
		a.poller.alarms.setTimer(&a.timer, deadline)
		a.poller.updateTimer()
	}
}

func (a *polledAlarm) Stop() {
	a.poller.mutex.Lock()
	defer a.poller.mutex.Unlock()
	a.unschedule()
}

func (a *polledAlarm) Close() { a.detach(a.unschedule) }

// unschedule needs the lock.
func (a *polledAlarm) unschedule() {
	if a.timer.isScheduled {
		a.poller.alarms.removeTimer(&a.timer)
		a.poller.updateTimer()
	}
}
