//go:build !linux

package simulation

// AdviseHugePages does nothing on this system.
func AdviseHugePages(int) {}
