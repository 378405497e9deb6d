package record

import (
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
)

// LegacyDeadline is the deadline, in Unix milliseconds, that every key of a network has without an intent.
// It keeps the claims of releases without key filters alive until their holders have refreshed them. It is
// the same on all servers, so one that is upgraded late serves no claim that filters prove absent.
type LegacyDeadline int64

const (
	// UnknownLegacyDeadline means that the coordinators have not set one, or have not told this server.
	UnknownLegacyDeadline LegacyDeadline = iota
	// NoLegacyClaims is the deadline of a network that was founded with key filters.
	NoLegacyClaims
)

// Code implements codec.Value.
func (d *LegacyDeadline) Code(c *codec.Codec) { codec.Uint(c, d) }

// CodeExtension codes a known deadline as the codec.Extension with number.
func (d *LegacyDeadline) CodeExtension(c *codec.Codec, number uint64) {
	var known *LegacyDeadline
	if *d != UnknownLegacyDeadline {
		known = d
	}
	if codec.Extension(c, number, &known); known != nil && c.IsDecoding() {
		*d = *known
	}
}

// collectDeadlines returns the Deadline of each record, or nil if all are 0.
func collectDeadlines(records []Record) []int64 {
	if !slices.ContainsFunc(records, func(r Record) bool { return r.Deadline != 0 }) {
		return nil
	}
	deadlines := make([]int64, len(records))
	for i := range records {
		deadlines[i] = records[i].Deadline
	}
	return deadlines
}

// getDeadline returns the deadline of the entry at index, or 0 if the batch has none.
func (batch *Batch) getDeadline(index int) int64 {
	if index < len(batch.Deadlines) {
		return batch.Deadlines[index]
	}
	return 0
}

// codeDeadlines codes the deadlines as columns, so equal ones take no further byte.
func (batch *Batch) codeDeadlines(c *codec.Codec, maxCount int) {
	codec.Groups(c, &batch.Deadlines, maxCount, func(deadlines []int64) {
		var column [codec.MaxColumnLength]uint64
		for i, deadline := range deadlines {
			column[i] = uint64(deadline)
		}
		codec.Column(c, column[:len(deadlines)])
		for i := 0; c.IsDecoding() && i < len(deadlines); i++ {
			deadlines[i] = int64(column[i])
		}
	})
}

// codeRelative codes value as a signed difference from previous, with the sign in the lowest bit. It returns the coded value.
func codeRelative(c *codec.Codec, value, previous uint64) uint64 {
	difference := int64(value - previous)
	encoded := uint64(difference<<1 ^ difference>>63)
	codec.Uint(c, &encoded)
	return previous + (encoded>>1 ^ -(encoded & 1))
}
