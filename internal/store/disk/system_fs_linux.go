package disk

import (
	"os"
	"syscall"
	_ "unsafe" // for go:linkname
)

// An ordinary system call keeps its processor until the runtime's monitor thread takes it away. Each time that
// happens, the monitor polls every 20 µs for another millisecond, so frequent syncs keep it polling. The
// runtime keeps the two functions below stable for gVisor; see go.dev/issue/67401.

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// callFdatasync must not grow its stack or be instrumented while it has no processor.
//
//go:nosplit
//go:norace
//go:noinline
func callFdatasync(descriptor uintptr) syscall.Errno {
	enterBlockingSyscall()
	_, _, errno := syscall.RawSyscall6(syscall.SYS_FDATASYNC, descriptor, 0, 0, 0, 0, 0)
	exitSyscall()
	return errno
}

func (f systemFile) SyncData() error {
	if errno := callFdatasync(f.Fd()); errno != 0 {
		return os.NewSyscallError("fdatasync", errno)
	}
	return nil
}
