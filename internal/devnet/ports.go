package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// Peers get ports from minPort up to but excluding maxPort, which is where the
// ephemeral range starts on Linux; other systems start it higher.
const (
	minPort = 12000
	maxPort = 32768
)

// registryDirectory is shared by all processes that share the ports, so it does not follow TMPDIR.
var registryDirectory = selectRegistryDirectory()

func selectRegistryDirectory() string {
	const sharedDirectory = "/tmp"
	if unix.Access(sharedDirectory, unix.W_OK) == nil {
		return sharedDirectory
	}
	return os.TempDir()
}

func getLoopbackAddress(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port)
}

// checkPortFree returns an error unless port can be bound for both TCP and UDP.
func checkPortFree(port uint16) error {
	address := getLoopbackAddress(port)
	listener, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	defer listener.Close()
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	return socket.Close()
}

// allocatePorts picks count ports and calls commit, which must record them in
// the state file.
//
// The port of a stopped peer is unbound but still in use, so a registry file
// lists this user's devnet directories, and the ports in their state files are
// skipped. The registry stays locked until commit returns.
func (d *Devnet) allocatePorts(ctx context.Context, count int, commit func(ports []uint16) error) error {
	registryPath := filepath.Join(registryDirectory, fmt.Sprintf("wayfern-devnets-%d", os.Getuid()))
	registry, err := lockPath(ctx, registryPath, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	defer registry.Close()
	reservedPorts, err := d.updateRegistry(registry)
	if err != nil {
		return fmt.Errorf("update the port registry %s: %w", registryPath, err)
	}

	ephemeralMin, ephemeralMax := getEphemeralRange()
	var ports []uint16
	// A random start makes a collision unlikely with networks of other registries.
	start := rand.IntN(maxPort - minPort)
	for offset := 0; offset < maxPort-minPort && len(ports) < count; offset++ {
		port := uint16(minPort + (start+offset)%(maxPort-minPort))
		if !reservedPorts[port] && (port < ephemeralMin || port > ephemeralMax) && checkPortFree(port) == nil {
			ports = append(ports, port)
		}
	}
	if len(ports) < count {
		return fmt.Errorf("only %d of the %d required ports are free in %d-%d; delete unused networks, which %s lists",
			len(ports), count, minPort, maxPort-1, registryPath)
	}
	return commit(ports)
}

// updateRegistry adds this directory to registry, removes those that no longer
// have a network, and returns the ports of all that remain.
func (d *Devnet) updateRegistry(registry *os.File) (map[uint16]bool, error) {
	content, err := io.ReadAll(registry)
	if err != nil {
		return nil, err
	}
	reservedPorts := map[uint16]bool{}
	var updated []byte
	isListed := map[string]bool{"": true}
	for _, directory := range append(strings.Split(string(content), "\n"), d.directory) {
		if isListed[directory] {
			continue
		}
		isListed[directory] = true
		listed, err := (&Devnet{directory: directory}).loadState()
		if err == nil {
			for _, peer := range listed.Peers {
				reservedPorts[peer.Port] = true
			}
		}
		if err == nil || directory == d.directory {
			updated = append(updated, directory+"\n"...)
		}
	}
	_, err = registry.WriteAt(updated, 0)
	return reservedPorts, errors.Join(err, registry.Truncate(int64(len(updated))))
}

// getEphemeralRange returns the ports that Linux assigns to outgoing
// connections. It returns zeros if they are unknown, or if they leave fewer than
// 1,000 ports for peers, so that avoiding them is not possible.
func getEphemeralRange() (first, last uint16) {
	content, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if err != nil {
		return 0, 0
	}
	if _, err := fmt.Sscan(string(content), &first, &last); err != nil || (first < minPort+1000 && last > maxPort-1000) {
		return 0, 0
	}
	return first, last
}
