package keyspace

import (
	"math/bits"

	"github.com/wayfern/wayfern/internal/codec"
)

// Version names a key scheme and its keyspace, from 1 to MaxVersion.
type Version uint8

const (
	// BaseVersion is the keyspace that every server speaks.
	BaseVersion Version = 1
	// MaxVersion is the highest version that the wire format can name.
	MaxVersion Version = 7
)

// Code implements codec.Value.
func (v *Version) Code(c *codec.Codec) {
	codec.Uint(c, v)
	if *v < BaseVersion || *v > MaxVersion {
		c.Fail("keyspace version %d is outside %d..%d", *v, BaseVersion, MaxVersion)
	}
}

// Versions is a set of versions: bit n-1 stands for version n.
type Versions uint8

// NewVersions returns the set of the given versions.
func NewVersions(versions ...Version) Versions {
	var set Versions
	for _, version := range versions {
		set |= 1 << (version - 1)
	}
	return set
}

// Contains reports whether version is in the set.
func (s Versions) Contains(version Version) bool { return s&NewVersions(version) != 0 }

// ContainsAll reports whether other is a subset of s.
func (s Versions) ContainsAll(other Versions) bool { return other&^s == 0 }

// Max returns the highest version, or 0 for the empty set.
func (s Versions) Max() Version { return Version(bits.Len8(uint8(s))) }

// List returns the versions in ascending order.
func (s Versions) List() []Version {
	var list []Version
	for version := BaseVersion; version <= MaxVersion; version++ {
		if s.Contains(version) {
			list = append(list, version)
		}
	}
	return list
}

// Code implements codec.Value.
func (s *Versions) Code(c *codec.Codec) {
	codec.Uint(c, s)
	if s.Max() > MaxVersion {
		c.Fail("version set %#x names a version above %d", *s, MaxVersion)
	}
}
