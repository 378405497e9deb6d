package fleet

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"os"
	"runtime"
)

// Machine is where a share of the nodes runs.
type Machine struct {
	// WorkerCommand starts a process on the machine that calls ServeIfWorker.
	WorkerCommand []string
	// Directory holds the disks of the nodes, on the machine.
	Directory string
	Addresses AddressRange
	CoreCount int
}

// AddressRange is the UDP addresses that the nodes of a machine may bind.
type AddressRange struct {
	// First has an IPv4 address unless SubnetCount is 1.
	First netip.AddrPort
	// SubnetCount is the number of consecutive /24 subnets in which the machine
	// has the host number of First. Addresses beyond them use the next ports.
	SubnetCount int
}

// portSpread is the number of ports among which subnets alternate. For a packet to
// a stopped node, Linux scans all sockets with that port, whatever their address.
const portSpread = 2048

func (r AddressRange) getAddress(index int) (netip.AddrPort, error) {
	ip, port := r.First.Addr(), int(r.First.Port())+index/r.SubnetCount+index%r.SubnetCount%portSpread
	if port > math.MaxUint16 {
		return netip.AddrPort{}, fmt.Errorf("the address range from %s has no address with index %d", r.First, index)
	}
	if subnet := uint32(index % r.SubnetCount); subnet > 0 {
		ip, _ = netip.AddrFromSlice(binary.BigEndian.AppendUint32(nil, binary.BigEndian.Uint32(ip.AsSlice())+subnet<<8))
	}
	return netip.AddrPortFrom(ip, uint16(port)), nil
}

// NewLocalMachine returns this machine, with the running executable as the
// worker. Its addresses are on loopback, at a random port below the ephemeral
// range, so that no other socket takes the address of a stopped node. On Linux,
// which routes all of 127.0.0.0/8, each node has a subnet of its own.
func NewLocalMachine(directory string) (Machine, error) {
	executable, err := os.Executable()
	ip, subnetCount := [4]byte{127, 0, 0, 1}, 1
	if runtime.GOOS == "linux" {
		ip, subnetCount = [4]byte{127, 1, 0, byte(1 + rand.IntN(254))}, 254<<8
	}
	return Machine{
		WorkerCommand: []string{executable, workerArgument},
		Directory:     directory,
		Addresses:     AddressRange{First: netip.AddrPortFrom(netip.AddrFrom4(ip), uint16(10_000+rand.IntN(20_000))), SubnetCount: subnetCount},
		CoreCount:     runtime.GOMAXPROCS(0),
	}, err
}
