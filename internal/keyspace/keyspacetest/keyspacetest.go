// Package keyspacetest builds sets that no correct peer sends.
package keyspacetest

import (
	"encoding/binary"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// NewPairSet returns the positions in which the bits 64+index and 160+index are set,
// for an index below 96. It has 2 nodes, and the union of n such sets has about 2^(n+1).
func NewPairSet(index int) (keys keyspace.Set) {
	var encoded []byte
	for _, value := range []int{2, 160 + index, 0, 1, 64 + index, 0, 2, 3} {
		encoded = binary.AppendUvarint(encoded, uint64(value))
	}
	if err := codec.Decode(encoded, &keys); err != nil {
		panic(err)
	}
	return keys
}
