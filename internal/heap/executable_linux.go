package heap

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// chunkSize bounds what one page fault maps. Linux otherwise maps a whole folio of
// the page cache, which has 2 MiB in a file that was written recently.
const chunkSize = 64 << 10

// addressRange is the virtual addresses from start to below end.
type addressRange struct{ start, end uintptr }

// findCleanMappings returns the read-only file mappings in the text of
// /proc/PID/smaps. It excludes any with a page that differs from its file, as
// after a relocation or a breakpoint.
func findCleanMappings(smaps string) (mappings []addressRange) {
	var candidate addressRange
	for line := range strings.Lines(smaps) {
		switch fields := strings.Fields(line); {
		case len(fields) < 2:
		case !strings.HasSuffix(fields[0], ":"): // range, permissions, offset, device, inode, path
			candidate = addressRange{}
			if len(fields) > 5 && fields[4] != "0" && (fields[1] == "r-xp" || fields[1] == "r--p") {
				if _, err := fmt.Sscanf(fields[0], "%x-%x", &candidate.start, &candidate.end); err != nil {
					candidate = addressRange{}
				}
			}
		case (fields[0] == "Anonymous:" || fields[0] == "Swap:") && fields[1] != "0":
			candidate = addressRange{}
		case fields[0] == "VmFlags:" && candidate != addressRange{}: // the last line of a mapping
			mappings = append(mappings, candidate)
		}
	}
	return mappings
}

// unmapCleanPages removes the pages of the executable and its libraries from the
// resident set. Package initialization maps most of them, and few are used again.
// Those return from the page cache.
func unmapCleanPages() {
	smaps, _ := os.ReadFile("/proc/self/smaps") // without it, the pages stay
	for _, mapping := range findCleanMappings(string(smaps)) {
		// Advice for every other chunk makes each chunk a mapping of its own.
		for start := mapping.start; start < mapping.end; start += 2 * chunkSize {
			adviseKernel(addressRange{start, min(start+chunkSize, mapping.end)}, unix.MADV_NOHUGEPAGE)
		}
		adviseKernel(mapping, unix.MADV_DONTNEED)
	}
}

// adviseKernel ignores a failure, after which the pages stay resident.
func adviseKernel(addresses addressRange, advice uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, addresses.start, addresses.end-addresses.start, advice)
}
