package transport

import (
	"bytes"
	"math/bits"

	"github.com/wayfern/wayfern/internal/codec"
)

const (
	// maxFragmentCount is the width of a fragmentSet.
	maxFragmentCount = 64
	// maxFlightLength is the most packets that one side of a call sends per
	// round trip. It equals quic-go's initial congestion window.
	maxFlightLength = 32
)

// fragmentSet is a bitmap of fragment indexes.
type fragmentSet uint64

const allFragments = ^fragmentSet(0)

// newFragmentSet returns the indexes below count.
func newFragmentSet(count int) fragmentSet { return 1<<count - 1 }

func (s fragmentSet) contains(index int) bool { return s>>index&1 == 1 }

// getFlight returns the lowest maxFlightLength indexes.
func (s fragmentSet) getFlight() fragmentSet {
	for bits.OnesCount64(uint64(s)) > maxFlightLength {
		s &^= 1 << (bits.Len64(uint64(s)) - 1)
	}
	return s
}

// takeFirst removes and returns the lowest index of a set that is not empty.
func (s *fragmentSet) takeFirst() int {
	index := bits.TrailingZeros64(uint64(*s))
	*s &^= 1 << index
	return index
}

// fragment is one of count parts of a message.
type fragment struct {
	index, count int
	data         []byte
}

func (f *fragment) code(c *codec.Codec, maxSize int) {
	codec.Uint(c, &f.index)
	codec.Uint(c, &f.count)
	codec.Bytes(c, &f.data, maxSize)
	if f.index >= f.count || f.count > maxFragmentCount {
		c.Fail("fragment %d of %d is out of range", f.index, f.count)
	}
}

// countFragments returns at least 1, because an empty message has one fragment.
func countFragments(messageSize, fragmentSize int) int {
	return max(1, (messageSize+fragmentSize-1)/fragmentSize)
}

func getFragment(message []byte, fragmentSize, index int) fragment {
	start := index * fragmentSize
	return fragment{index, countFragments(len(message), fragmentSize), message[start:min(start+fragmentSize, len(message))]}
}

// reassembly collects the fragments of one message.
type reassembly struct {
	count int
	// parts is used if count exceeds 1, and whole otherwise.
	parts    [][]byte
	whole    []byte
	received fragmentSet
	// size is the memory that the fragments take.
	size int
}

// addFragment retains f and reports whether it is new and consistent with the others.
func (r *reassembly) addFragment(f fragment) bool {
	if r.count == 0 {
		if r.count = f.count; f.count > 1 {
			r.parts, r.size = make([][]byte, f.count), 24*f.count
		}
	}
	if f.count == 0 || f.count != r.count || r.received.contains(f.index) {
		return false
	}
	if r.count == 1 {
		r.whole = f.data
	} else {
		r.parts[f.index] = f.data
	}
	r.received |= 1 << f.index
	r.size += len(f.data)
	return true
}

func (r *reassembly) isComplete() bool { return r.count > 0 && r.received == newFragmentSet(r.count) }

func (r *reassembly) joinFragments() []byte {
	if r.count == 1 {
		return r.whole
	}
	return bytes.Join(r.parts, nil)
}
