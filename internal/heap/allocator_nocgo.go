//go:build !cgo

package heap

// configureAllocator does nothing, since Pebble then uses the Go heap.
func configureAllocator() {}
