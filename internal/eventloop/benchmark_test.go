package eventloop

import (
	"bufio"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// serverVariable makes the test binary a server, so that its CPU time is its own.
	serverVariable = "WAYFERN_BENCHMARK_SERVER"
	// The offloaded work of a read in BenchmarkOverload, and of 512 signature checks.
	readWork, bulkWriteWork = 200 * time.Microsecond, 10 * time.Millisecond
)

var (
	benchmarkAddress = netip.MustParseAddrPort("127.0.0.1:0")
	benchmarkContext = wire.Context{Keyspace: keyspace.BaseVersion}
	// A failure is the simplest message with a chosen size.
	benchmarkReply = wire.NewFailure(wire.FailureRefused, "%s", strings.Repeat("x", 1000))
)

func init() {
	if os.Getenv(serverVariable) != "" {
		runBenchmarkServer()
		os.Exit(0)
	}
}

// runBenchmarkServer prints its endpoint, and then its CPU time for each line of input.
func runBenchmarkServer() {
	key := identity.GenerateKey()
	loop, err := Open(Config{Key: key, Listen: benchmarkAddress})
	if err != nil {
		panic(err)
	}
	loop.SetHandler(handlerFunc(func(_ host.Caller, request wire.Message, reply func(wire.Message)) {
		var work time.Duration
		switch request.(type) {
		case *wire.Query:
			work = readWork
		case *wire.Store:
			work = bulkWriteWork
		}
		loop.Offload(func() { spendCPUTime(work) }, func() { reply(benchmarkReply) })
	}))
	id := key.ID()
	fmt.Printf("%x %s\n", id[:], loop.Address())
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		fmt.Println(usage.Utime.Nano() + usage.Stime.Nano())
	}
}

// spendCPUTime does not count the time for which it is preempted.
func spendCPUTime(work time.Duration) {
	for previous := time.Now(); work > 0; {
		now := time.Now()
		work, previous = work-min(now.Sub(previous), 10*time.Microsecond), now
	}
}

func startBenchmarkServer(b *testing.B, threadCount int) (server identity.Endpoint, readCPUTime func() time.Duration) {
	command := exec.Command(os.Args[0])
	command.Env = append(os.Environ(), serverVariable+"=1", fmt.Sprint("GOMAXPROCS=", threadCount))
	command.Stderr = os.Stderr
	input, _ := command.StdinPipe()
	output, _ := command.StdoutPipe()
	if err := command.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = errors.Join(input.Close(), command.Wait()) })
	var id []byte
	var address string
	if _, err := fmt.Fscanf(output, "%x %s\n", &id, &address); err != nil {
		b.Fatal(err)
	}
	return identity.Endpoint{ID: identity.PeerID(id), Address: netip.MustParseAddrPort(address)}, func() (cpuTime time.Duration) {
		fmt.Fprintln(input)
		_, _ = fmt.Fscanln(output, (*int64)(&cpuTime))
		return cpuTime
	}
}

func openBenchmarkClient(b *testing.B, key identity.Key) *transport.Transport {
	client, err := transport.Open(transport.Config{Key: key, Listen: benchmarkAddress})
	if err != nil {
		b.Fatal(err)
	}
	return client
}

// startBenchmarkCall passes done whether the handler answered within a second.
func startBenchmarkCall(client *transport.Transport, server identity.Endpoint, request wire.Message, done func(isAnswered bool)) {
	options := transport.CallOptions{Timeout: time.Second, Authenticated: wire.IsAuthenticated(request), ExpectedReplySize: 1100}
	if _, err := client.Call(server, wire.Encode(request), options, func(reply []byte, _ error) { done(len(reply) > 1000) }); err != nil {
		done(false)
	}
}

// BenchmarkServerCPU reports the server's CPU time for an answer of 1,000 B that
// needs no work: with one saturated thread, and with many that are mostly idle.
func BenchmarkServerCPU(b *testing.B) {
	for _, load := range []struct {
		name                     string
		threadCount, callerCount int
		pause                    time.Duration
	}{{"saturated", 1, 64, 0}, {"idle", 8, 1, time.Millisecond}} {
		for _, isFirstContact := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/first=%t", load.name, isFirstContact), func(b *testing.B) {
				server, readCPUTime := startBenchmarkServer(b, load.threadCount)
				var startedCount, answerCount atomic.Int64
				var callers sync.WaitGroup
				start := readCPUTime()
				for range load.callerCount {
					callers.Go(func() {
						key, results := identity.GenerateKey(), make(chan bool, 1)
						client := openBenchmarkClient(b, key)
						for ; startedCount.Add(1) <= int64(b.N); time.Sleep(load.pause) {
							if isFirstContact {
								_ = client.Close()
								client = openBenchmarkClient(b, key)
							}
							if startBenchmarkCall(client, server, &wire.GetStatus{}, func(isAnswered bool) { results <- isAnswered }); <-results {
								answerCount.Add(1)
							}
						}
						_ = client.Close()
					})
				}
				callers.Wait()
				b.ReportMetric(float64((readCPUTime()-start).Microseconds())/float64(answerCount.Load()), "server-µs/answer")
			})
		}
	}
}
