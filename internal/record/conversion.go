package record

import (
	"bytes"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// Conversion is what a Scheme makes of one claim's content. With it, software that
// lacks the Scheme can write the claim in that keyspace, but cannot check it.
type Conversion struct {
	Position keyspace.Position
	// Key and Tag are those of the Entry. An empty Key stands for Position.
	Key, Tag []byte
}

// NewConversion returns the conversion of the claim with id for multihash.
func NewConversion(scheme Scheme, network identity.NetworkID, multihash []byte, id ClaimID) Conversion {
	entry := scheme.NewEntry(network, multihash, Claim{ClaimID: id})
	conversion := Conversion{Position: scheme.Locate(multihash), Tag: entry.Tag}
	if !bytes.Equal(entry.Key, conversion.Position[:]) {
		conversion.Key = entry.Key
	}
	return conversion
}

// NewEntry returns what the Scheme's NewEntry would.
func (conversion *Conversion) NewEntry(claim Claim) Entry {
	if len(conversion.Key) == 0 {
		return Entry{Key: conversion.Position[:], Tag: conversion.Tag, Claim: claim}
	}
	return Entry{Key: conversion.Key, Tag: conversion.Tag, Claim: claim}
}

// Code implements codec.Value.
func (conversion *Conversion) Code(c *codec.Codec) {
	c.Fixed(conversion.Position[:])
	codec.Bytes(c, &conversion.Key, MaxMultihashLength)
	codec.Bytes(c, &conversion.Tag, len(Tag{}))
}
