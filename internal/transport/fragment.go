package transport

import (
	"bytes"

	"github.com/wayfern/wayfern/internal/codec"
)

// maxFragmentCount is the width of a fragmentSet. A burst of this size is close
// to QUIC's initial congestion window.
const maxFragmentCount = 16

// fragmentSet is a bitmap of fragment indexes.
type fragmentSet uint16

const allFragments = ^fragmentSet(0)

func (s fragmentSet) contains(index int) bool { return s>>index&1 == 1 }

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

func (f *fragment) isLast() bool { return f.index == f.count-1 }

// countFragments returns at least 1, because an empty message has one fragment.
func countFragments(messageSize, fragmentSize int) int {
	return max(1, (messageSize+fragmentSize-1)/fragmentSize)
}

// splitMessage returns the fragments of message that are not in excluded.
func splitMessage(message []byte, fragmentSize int, excluded fragmentSet) []fragment {
	count := countFragments(len(message), fragmentSize)
	fragments := make([]fragment, 0, count)
	for index := range count {
		if start := index * fragmentSize; !excluded.contains(index) {
			fragments = append(fragments, fragment{index, count, message[start:min(start+fragmentSize, len(message))]})
		}
	}
	return fragments
}

// reassembly collects the fragments of one message.
type reassembly struct {
	parts    [][]byte
	received fragmentSet
	size     int
}

// addFragment retains f and reports whether it is new and consistent with the others.
func (r *reassembly) addFragment(f fragment) bool {
	if r.parts == nil {
		r.parts = make([][]byte, f.count)
	}
	if f.count != len(r.parts) || r.received.contains(f.index) {
		return false
	}
	r.parts[f.index] = f.data
	r.received |= 1 << f.index
	r.size += len(f.data)
	return true
}

func (r *reassembly) isComplete() bool {
	return r.parts != nil && int(r.received) == 1<<len(r.parts)-1
}

func (r *reassembly) joinFragments() []byte {
	if len(r.parts) == 1 {
		return r.parts[0]
	}
	return bytes.Join(r.parts, nil)
}
