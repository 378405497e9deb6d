// Package udptest opens UDP sockets for tests.
package udptest

import (
	"errors"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
)

// PortRange is the first of portCount ports.
type PortRange int

// Each package has its own range, since their tests run at once. All are below the
// ephemeral ports, and below those of devnets and fleets.
const (
	TransportPorts PortRange = 5000
	CLIPorts       PortRange = TransportPorts + portCount
)

const portCount = 2500

var (
	firstOffset  = rand.IntN(portCount)
	attemptCount atomic.Int32
)

// ListenOnStablePort returns a loopback socket that is closed at the end of the test.
// The kernel assigns its port to no other socket, so the test can close it and bind the
// port again, and it gets no late packets for a closed socket that had an ephemeral port.
func ListenOnStablePort(t testing.TB, ports PortRange) *net.UDPConn {
	t.Helper()
	for range portCount {
		port := int(ports) + (firstOffset+int(attemptCount.Add(1)))%portCount
		conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
		if errors.Is(err, syscall.EADDRINUSE) {
			continue
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	t.Fatalf("no UDP port from %d to %d is free", ports, ports+portCount-1)
	return nil
}
