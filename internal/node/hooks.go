package node

import (
	"cmp"
	"context"
	"net/netip"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/callstats"
	"github.com/wayfern/wayfern/internal/eventloop"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/store/disk"
)

// Hooks let a test stand between a process and its clock and disk. Each may be nil.
type Hooks struct {
	// FileSystem replaces the operating system's for the stores and the Raft log.
	FileSystem vfs.FS
	// VolatileDirectory, unless it is empty, replaces that of disk.PrepareVolatileDirectory.
	VolatileDirectory string
	// WrapHost returns the host that the state machines run on.
	WrapHost func(*eventloop.Loop) host.Host
	// LookupHost replaces the operating system's resolver.
	LookupHost func(ctx context.Context, name string) ([]netip.Addr, error)
	// WrapStores may replace the opened stores of a peer.
	WrapStores func(*peer.Config)
	// Calls replaces the counters of outbound calls, so that processes can share them.
	Calls *callstats.Table
	// GetSourceIP replaces the kernel's choice of the local address for a destination.
	GetSourceIP func(netip.AddrPort) (netip.Addr, error)
	// IsInterfaceAddress replaces the kernel's list of local addresses.
	IsInterfaceAddress func(netip.Addr) bool
}

func (h Hooks) getFileSystem() vfs.FS { return cmp.Or(h.FileSystem, disk.SystemFS) }

func (h Hooks) getVolatileDirectory() string {
	if h.VolatileDirectory == "" {
		return disk.PrepareVolatileDirectory()
	}
	return h.VolatileDirectory
}

func (h Hooks) getHost(loop *eventloop.Loop) host.Host {
	if h.WrapHost == nil {
		return loop
	}
	return h.WrapHost(loop)
}

func (h Hooks) getSourceIP(destination netip.AddrPort) (netip.Addr, error) {
	if h.GetSourceIP == nil {
		return getSourceIP(destination)
	}
	return h.GetSourceIP(destination)
}

func (h Hooks) isInterfaceAddress(ip netip.Addr) bool {
	if h.IsInterfaceAddress == nil {
		return isInterfaceAddress(ip)
	}
	return h.IsInterfaceAddress(ip)
}
