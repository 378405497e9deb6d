//go:build !linux && !darwin

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

func readIdentity(vfs.File) (fileIdentity, error) { return fileIdentity{}, nil }
