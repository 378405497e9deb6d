//go:build !linux

package disk

// PrepareVolatileDirectory returns "", since no directory is known to be in memory.
func PrepareVolatileDirectory() string { return "" }
