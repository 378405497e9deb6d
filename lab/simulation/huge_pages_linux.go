package simulation

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// heapChunkSize is small enough for the kernel to overcommit on any machine.
const heapChunkSize = 256 << 20

// AdviseHugePages asks the kernel for huge pages in the next byteCount of the heap. The
// Go runtime does not, and the events of a large world miss the TLB at nearly every access.
func AdviseHugePages(byteCount int) {
	chunks := make([][]byte, byteCount/heapChunkSize)
	for i := range chunks {
		// The chunks stay untouched, and the runtime reuses their addresses.
		chunks[i] = make([]byte, heapChunkSize)
		_ = unix.Madvise(chunks[i], unix.MADV_HUGEPAGE) // without support, the simulation is only slower
	}
	runtime.KeepAlive(chunks)
	debug.FreeOSMemory()
}
