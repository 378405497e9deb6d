package transport

import (
	"crypto/cipher"
	"net/netip"
	"sync"

	"github.com/wayfern/wayfern/internal/codec"
)

// flight is up to maxFlightLength packets for one address, in one buffer.
type flight struct {
	buffer []byte
	sizes  []int
	// These fields keep the arguments of interface calls off the heap.
	nonce    [12]byte
	request  requestBody
	response responseBody
}

// flightPool is shared by the transports of a process, so an idle one has no buffer.
var flightPool = sync.Pool{New: func() any { return &flight{} }}

func newFlight() *flight {
	f, _ := flightPool.Get().(*flight)
	return f
}

// addPacket appends header and the encryption of body.
func (f *flight) addPacket(aead cipher.AEAD, header *packetHeader, body codec.Value) {
	start, bodyStart := len(f.buffer), len(f.buffer)+header.getSize()
	f.buffer = append(codec.Append(header.appendTo(f.buffer), body), make([]byte, tagSize)...)
	f.nonce = header.getNonce()
	plaintext := f.buffer[bodyStart : len(f.buffer)-tagSize]
	aead.Seal(plaintext[:0], f.nonce[:], plaintext, f.buffer[start:bodyStart])
	f.sizes = append(f.sizes, len(f.buffer)-start)
}

// sendTo writes the packets and returns the last error. Each run of
// packets of one size, and a shorter one after it, takes one write.
func (f *flight) sendTo(s *socket, to netip.AddrPort) (lastErr error) {
	buffer := f.buffer
	for sizes := f.sizes; len(sizes) > 0; {
		count, runSize := 1, sizes[0]
		for count < len(sizes) && sizes[count-1] == sizes[0] && sizes[count] <= sizes[0] {
			runSize += sizes[count]
			count++
		}
		if err := s.writeSegments(buffer[:runSize], sizes[0], to); err != nil {
			lastErr = err
		}
		buffer, sizes = buffer[runSize:], sizes[count:]
	}
	return lastErr
}

// release ends the use of f.
func (f *flight) release() {
	*f = flight{buffer: f.buffer[:0], sizes: f.sizes[:0]}
	flightPool.Put(f)
}
