package fleet

import (
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/wayfern/wayfern/lab/fleet/worker"
	"github.com/wayfern/wayfern/lab/world"
)

// workerArgument is the only argument of a worker process.
const workerArgument = "worker"

// ServeIfWorker returns at once unless a fleet started this process as a worker.
// Then it serves the fleet and exits with it. Call it first in main or TestMain.
func ServeIfWorker() {
	if len(os.Args) != 2 || os.Args[1] != workerArgument {
		return
	}
	if err := worker.Serve(worker.NewService(), openInput(), os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "worker:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// openInput returns the standard input, for which the runtime's poller waits, as it does for a peer's HTTP
// connections. A blocking read would hold the only thread of an idle worker until the monitor retakes it.
func openInput() *os.File {
	if syscall.SetNonblock(syscall.Stdin, true) != nil {
		return os.Stdin
	}
	return os.NewFile(uintptr(syscall.Stdin), os.Stdin.Name())
}

// slot names a worker process: a machine's index and a number on that machine.
type slot struct{ machine, number int }

// process is the parent's side of a worker.
type process struct {
	slot slot
	// launch starts the process at its first call.
	launch func() error
	client *rpc.Client
	// exited is closed when the process has ended, or could not start.
	exited    chan struct{}
	isClosing atomic.Bool
	// useCount, which Fleet.mutex guards, is the running nodes and the calls in progress.
	useCount int
}

// newProcess returns a process that passes an unexpected exit to onFailure.
func newProcess(s slot, command *exec.Cmd, setup worker.Setup, onFailure func(error)) *process {
	p := &process{slot: s, exited: make(chan struct{})}
	p.launch = sync.OnceValue(func() error {
		input, inputErr := command.StdinPipe()
		output, outputErr := command.StdoutPipe()
		err := errors.Join(inputErr, outputErr)
		if err == nil {
			err = command.Start()
		}
		if err != nil {
			close(p.exited)
			return fmt.Errorf("start a worker with %q: %w", command.Args, err)
		}
		p.client = rpc.NewClient(worker.Pipes{Reader: output, WriteCloser: input})
		go func() {
			defer close(p.exited)
			if err := command.Wait(); err != nil || !p.isClosing.Load() {
				onFailure(fmt.Errorf("worker %d of machine %d ended with %s; see its standard error", s.number, s.machine, command.ProcessState))
			}
		}()
		return p.client.Call(worker.ServiceName+".SetUp", setup, &worker.None{})
	})
	return p
}

// close ends the input of the process, and waits until it has exited.
func (p *process) close() {
	p.isClosing.Store(true)
	if _ = p.launch(); p.client != nil { // without a client there is no process
		_ = p.client.Close() // fails only if the process has exited
	}
	<-p.exited
}

// call runs a method of worker.Service.
func call[R any](p *process, method string, argument any) (result R, err error) {
	if err := p.launch(); err != nil {
		return result, err
	}
	err = p.client.Call(worker.ServiceName+"."+method, argument, &result)
	isDisconnected := errors.Is(err, rpc.ErrShutdown) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) || errors.Is(err, os.ErrClosed)
	if errors.Is(err, rpc.ServerError(world.ErrStopped.Error())) || isDisconnected && p.isClosing.Load() {
		err = world.ErrStopped
	}
	return result, err
}
