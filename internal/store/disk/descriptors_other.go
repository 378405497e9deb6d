//go:build !unix

package disk

func getDescriptorLimit() uint64 { return 0 }
