package udp

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"
)

// subnetScript creates a subnet without other hosts and a route through it, and runs its arguments.
const subnetScript = `ip link add uplink type veth peer name downlink
ip address add 10.9.0.1/24 dev uplink
for name in lo uplink downlink; do ip link set $name up; done
ip route add 10.9.1.0/24 via 10.9.0.254
ip route add fd00:1::/64 via fe80::254 dev uplink
exec "$@"`

// enterNamespace returns true in a private network namespace. Elsewhere it runs the test in one.
func enterNamespace(t *testing.T) bool {
	t.Helper()
	const variable = "UDP_TEST_IN_NAMESPACE"
	if os.Getenv(variable) != "" {
		return true
	}
	prefix := []string{"--user", "--map-root-user", "--net", "sh", "-ec", subnetScript, "sh"}
	if output, err := exec.Command("unshare", append(prefix, "true")...).CombinedOutput(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("create a network namespace: %v: %s", err, output)
	}
	t.Setenv(variable, "1")
	if output, err := exec.Command("unshare", append(prefix, os.Args[0], "-test.run=^"+t.Name()+"$")...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return false
}

// listenWithSmallBuffer returns a socket of both families whose send buffer one unresolved neighbor can fill.
func listenWithSmallBuffer(t *testing.T) *Conn {
	t.Helper()
	socket, err := net.ListenUDP("udp", nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	if err := errors.Join(socket.SetWriteBuffer(100_000), socket.SetDeadline(time.Now().Add(time.Minute))); err != nil {
		t.Fatal(err)
	}
	return wrapSocket(t, socket)
}

// writeToOfflineHosts writes 200 packets to each of three hosts of 10.9.subnet.0/24.
func writeToOfflineHosts(t *testing.T, conn *Conn, subnet byte) {
	t.Helper()
	for index := range 600 {
		to := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 9, subnet, byte(2 + index%3)}), 1)
		if err := conn.WriteSegments(make([]byte, 1000), 1000, to); err != nil && !errors.Is(err, syscall.EAGAIN) {
			t.Fatal(err)
		}
	}
}

func TestSilentHostsDoNotRefillSendBuffer(t *testing.T) {
	if !enterNamespace(t) {
		return
	}
	conn, data := listenWithSmallBuffer(t), make([]byte, 1000)
	conn.neighbors.expiryTime = time.Now().Add(time.Hour) // as if netlink failed
	liveSocket, liveAddress := listen(t)
	for !errors.Is(conn.WriteSegments(data, len(data), liveAddress), syscall.EAGAIN) {
		writeToOfflineHosts(t, conn, 1)
	}
	writeToOfflineHosts(t, conn, 1)
	time.Sleep(silenceTimeout)
	if output, err := exec.Command("ip", "neighbor", "flush", "dev", "uplink").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	// All four hosts are silent, and the live one answers a probe.
	for errors.Is(conn.WriteSegments(data, len(data), liveAddress), syscall.EAGAIN) {
		time.Sleep(time.Millisecond)
	}
	answerPacket := func() {
		_, from, readErr := liveSocket.ReadFrom(data)
		_, writeErr := liveSocket.WriteTo(data, from)
		if err := errors.Join(readErr, writeErr, conn.ReadPackets(func([]byte, netip.AddrPort) bool { return false })); err != nil {
			t.Fatal(err)
		}
	}
	for index := range 20 {
		answerPacket() // the loop may outlast silenceTimeout
		writeToOfflineHosts(t, conn, 1)
		if err := conn.WriteSegments(data, len(data), liveAddress); err != nil {
			t.Fatalf("write %d to the live host failed: %v", index, err)
		}
	}
}

var (
	silentPacket = Packet{make([]byte, 300), netip.MustParseAddrPort("192.0.2.1:1")}
	livePacket   = Packet{make([]byte, 300), netip.MustParseAddrPort("192.0.2.2:1")}
)

func isAlwaysExhausted() bool { return true }

// newActiveLimiter returns a limiter whose first write of silentPacket was at startTime.
func newActiveLimiter() (limiter *sendLimiter, startTime time.Time) {
	limiter, startTime = &sendLimiter{}, time.Unix(1000, 0)
	limiter.activate(silentPacket.To.Addr(), startTime)
	limiter.admitMessages([]Packet{silentPacket}, 0, startTime, isAlwaysExhausted)
	return limiter, startTime
}

func TestSilentHostGetsOnlyProbesBeyondItsShare(t *testing.T) {
	limiter, startTime := newActiveLimiter()
	var offsets []int64
	for offset := silenceTimeout; offset < 11*time.Second; offset += 100 * time.Millisecond {
		if limiter.admitMessages([]Packet{silentPacket}, 100, startTime.Add(offset), isAlwaysExhausted) != 0 {
			t.Fatalf("3 segments were admitted as a probe after %s", offset)
		}
		if limiter.admitMessages([]Packet{silentPacket}, 0, startTime.Add(offset), isAlwaysExhausted) == 1 {
			offsets = append(offsets, offset.Milliseconds())
		}
	}
	if expected := []int64{1000, 1100, 2000, 2100, 4000, 4100, 7000, 7100, 10000, 10100}; !slices.Equal(offsets, expected) {
		t.Errorf("probes were admitted after %v ms, expected %v", offsets, expected)
	}
}

func TestSendLimiterAdmission(t *testing.T) {
	limiter, startTime := newActiveLimiter()
	now, isExhausted := startTime.Add(silenceTimeout), true
	checkCount := func(name string, expected int, messages ...Packet) {
		t.Helper()
		if count := limiter.admitMessages(messages, 200, now, func() bool { return isExhausted }); count != expected {
			t.Errorf("%s: %d messages were admitted, expected %d", name, count, expected)
		}
	}
	checkCount("batch up to a silent host", 2, livePacket, livePacket, silentPacket, livePacket)
	checkCount("probe of 2 segments", 1, silentPacket, silentPacket)
	checkCount("after the probe", 0, silentPacket)
	limiter.activate(silentPacket.To.Addr(), now)
	checkCount("after a dropped probe", 1, silentPacket)
	isExhausted = false
	checkCount("within the share", 1, silentPacket)
	isExhausted = true
	limiter.recordReceipt(silentPacket.To.Addr())
	checkCount("after an answer", 2, silentPacket, silentPacket)
	now = now.Add(silenceTimeout - time.Nanosecond)
	checkCount("unanswered within silenceTimeout", 2, silentPacket, silentPacket)
	now = now.Add(limiterDuration + time.Second)
	checkCount("after limiterDuration", 2, silentPacket, silentPacket)
	if limiter.isActive.Load() {
		t.Error("the limiter is active after limiterDuration")
	}
}
