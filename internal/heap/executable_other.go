//go:build !linux

package heap

func unmapCleanPages() {}
