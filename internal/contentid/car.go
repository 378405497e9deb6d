package contentid

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-car/v2"
	"github.com/multiformats/go-multihash"
)

const (
	// carPeekSize covers the length of a CAR header and its first key.
	carPeekSize = 12
	// maxCARHeaderSize holds 25,000 roots.
	maxCARHeaderSize = 1 << 20
	// minSeekSize is the block size from which a seek is faster than a read.
	minSeekSize = 16 << 10
)

// isCAR reports whether start has the CBOR header of a CARv1 or CARv2 file. No text has these bytes.
func isCAR(start []byte) bool {
	return bytes.HasPrefix(start, car.Pragma) || bytes.Contains(start, []byte("\xa2\x65roots")) || bytes.Contains(start, []byte("\xa2\x67version"))
}

// carInput reads a CAR file, and skips the data of its blocks.
type carInput struct {
	source io.Reader
	buffer *bufio.Reader
	// offset is the bytes consumed. end, unless it is math.MaxInt64, is where a CARv2 file's blocks end.
	offset, end int64
}

func (in *carInput) Read(data []byte) (int, error) {
	if in.offset == in.end {
		return 0, io.EOF
	}
	count, err := in.buffer.Read(data[:min(int64(len(data)), in.end-in.offset)])
	in.offset += int64(count)
	return count, err
}

// ReadByte keeps go-car from wrapping the input.
func (in *carInput) ReadByte() (byte, error) {
	var data [1]byte
	_, err := io.ReadFull(in, data[:])
	return data[0], err
}

// skip fails unless count bytes follow.
func (in *carInput) skip(count uint64) error {
	if count > uint64(in.end-in.offset) {
		return io.ErrUnexpectedEOF
	}
	in.offset += int64(count)
	remaining := int64(count)
	// A seek beyond the end succeeds, so the last byte is read.
	if seeker, isSeeker := in.source.(io.Seeker); isSeeker && remaining > int64(in.buffer.Buffered())+minSeekSize {
		if _, err := seeker.Seek(remaining-int64(in.buffer.Buffered())-1, io.SeekCurrent); err == nil { // a pipe has the method too
			in.buffer.Reset(in.source)
			remaining = 1
		}
	}
	for remaining > 0 {
		skippedCount, err := in.buffer.Discard(int(min(remaining, math.MaxInt32)))
		if remaining -= int64(skippedCount); err != nil {
			return err
		}
	}
	return nil
}

// openPayload moves to the CARv1 payload of a CARv2 file, and ends the input with it.
func (in *carInput) openPayload() error {
	if start, _ := in.buffer.Peek(car.PragmaSize); !bytes.Equal(start, car.Pragma) {
		return nil
	}
	var header car.Header
	err := in.skip(car.PragmaSize)
	if err == nil {
		_, err = header.ReadFrom(in)
	}
	if err == nil {
		err = in.skip(header.DataOffset - uint64(in.offset))
	}
	if err == nil && header.DataSize >= uint64(in.end-in.offset) {
		err = fmt.Errorf("the payload has %d bytes", header.DataSize)
	}
	if err == nil {
		in.end = in.offset + int64(header.DataSize)
	}
	return err
}

// isAtPadding reports whether the next block has the length 0, as in a file that is padded for Filecoin.
func (in *carInput) isAtPadding() (bool, error) {
	if in.offset == in.end {
		return false, nil
	}
	next, err := in.buffer.Peek(1)
	if errors.Is(err, io.EOF) {
		return false, nil
	}
	return bytes.Equal(next, []byte{0}), err
}

// skipPadding fails unless only zero bytes remain, since blocks after them would be missed.
func (in *carInput) skipPadding() error {
	for data := make([]byte, readBufferSize); ; {
		count, err := in.Read(data)
		switch {
		case bytes.Count(data[:count], []byte{0}) != count:
			return errors.New("its length is 0, but data follows")
		case errors.Is(err, io.EOF) && (in.end == math.MaxInt64 || in.offset == in.end):
			return nil
		case err != nil:
			return err
		}
	}
}

// readCAR yields the CID of each block, without a check of its data. Inline blocks need no
// provider, and are skipped. A file that ends within a block yields an error.
func readCAR(source io.Reader, buffer *bufio.Reader, yield func(cid.Cid, error) bool) {
	in, blockNumber := &carInput{source: source, buffer: buffer, end: math.MaxInt64}, 0
	var blocks *car.BlockReader
	err := in.openPayload()
	if err == nil {
		blocks, err = car.NewBlockReader(in, car.MaxAllowedHeaderSize(maxCARHeaderSize))
	}
	if err == nil && blocks.Version != 1 {
		err = errors.New("the payload of a CARv2 file is no CARv1")
	}
	for err == nil {
		blockNumber++
		var isAtPadding bool
		if isAtPadding, err = in.isAtPadding(); isAtPadding {
			if err = in.skipPadding(); err == nil {
				return
			}
		}
		if err != nil {
			break
		}
		startOffset := in.offset
		var id cid.Cid
		var size uint64
		if id, _, size, err = blocks.NextReader(); errors.Is(err, io.EOF) && in.offset == startOffset && (in.end == math.MaxInt64 || in.offset == in.end) {
			return
		}
		if err == nil {
			err = in.skip(size)
		}
		if err != nil || id.Prefix().MhType == multihash.IDENTITY {
			continue
		}
		idErr := ValidateMultihash(id.Hash())
		if idErr != nil {
			id, idErr = cid.Undef, fmt.Errorf("block %d: %w", blockNumber, idErr)
		}
		if !yield(id, idErr) {
			return
		}
	}
	part := "the header"
	if blockNumber > 0 {
		part = fmt.Sprintf("block %d", blockNumber)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("the file is cut off")
	}
	yield(cid.Undef, fmt.Errorf("read %s of the CAR file: %w", part, err))
}
