package devnet

import (
	"io"
	"net"
	"os"
	"slices"
	"testing"
)

// reservePorts records count ports as those of stopped peers in a new directory.
func reservePorts(t *testing.T, count int) (reserved []uint16, err error) {
	t.Helper()
	network, err := New(t.TempDir(), io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	err = network.allocatePorts(t.Context(), count, func(ports []uint16) error {
		current := &state{}
		for _, port := range ports {
			current.Peers = append(current.Peers, peerState{Name: "peer", Version: OldVersion, Port: port})
		}
		reserved = ports
		return network.saveState(current)
	})
	return reserved, err
}

func TestPortsOfStoppedPeersStayReserved(t *testing.T) {
	sharedDirectory := registryDirectory
	registryDirectory = t.TempDir()
	t.Cleanup(func() { registryDirectory = sharedDirectory })
	// A network that lists all ports but the last 500, without binding any.
	large, err := New(t.TempDir(), io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	const firstFreePort = maxPort - 500
	if first, last := getEphemeralRange(); first < maxPort && last >= firstFreePort {
		t.Skipf("the ephemeral ports %d-%d overlap those of the test", first, last)
	}
	if err := large.allocatePorts(t.Context(), 0, func([]uint16) error {
		current := &state{}
		for port := uint16(minPort); port < firstFreePort; port++ {
			current.Peers = append(current.Peers, peerState{Name: "peer", Version: OldVersion, Port: port})
		}
		return large.saveState(current)
	}); err != nil {
		t.Fatal(err)
	}

	if ports, err := reservePorts(t, 10); err != nil || slices.Min(ports) < firstFreePort {
		t.Errorf("allocated ports %v (error %v), expected none below %d", ports, err, firstFreePort)
	}
	if _, err := reservePorts(t, 500); err == nil {
		t.Error("allocated 500 ports although only 490 are unreserved")
	}
	if err := os.RemoveAll(large.directory); err != nil {
		t.Fatal(err)
	}
	if _, err := reservePorts(t, 500); err != nil {
		t.Errorf("the ports of a deleted network were not released: %v", err)
	}
}

func TestProcessesWithOtherTemporaryDirectoriesShareTheRegistry(t *testing.T) {
	expected, temporaryDirectory := selectRegistryDirectory(), t.TempDir()
	if t.Setenv("TMPDIR", temporaryDirectory); selectRegistryDirectory() != expected {
		t.Errorf("the registry is in %s, expected %s", selectRegistryDirectory(), expected)
	}
}

func TestCheckPortFreeDetectsBoundUDPPort(t *testing.T) {
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(getLoopbackAddress(0)))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if port := socket.LocalAddr().(*net.UDPAddr).AddrPort().Port(); checkPortFree(port) == nil {
		t.Errorf("checkPortFree(%d) succeeded while the UDP port is bound", port)
	}
}
