//go:build unix

package disk

import "syscall"

// GetDescriptorLimit returns how many files the process may open, or 0 if that is unknown.
func GetDescriptorLimit() uint64 {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0
	}
	return uint64(limit.Cur) //nolint:unconvert // its type depends on the platform
}
