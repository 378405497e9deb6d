//go:build !unix

package disk

// GetDescriptorLimit returns 0, since the limit on open files is unknown.
func GetDescriptorLimit() uint64 { return 0 }
