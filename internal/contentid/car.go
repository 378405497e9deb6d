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
	// maxCheckedBlockSize bounds the memory for the block before padding. IPFS transfers blocks of up to 2 MiB.
	maxCheckedBlockSize = 8 << 20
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
	// lastID and lastSize describe the latest block. lastData is its data, or empty after a seek.
	lastID   cid.Cid
	lastSize uint64
	lastData bytes.Buffer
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

// skip fails unless count bytes follow. It copies them to output, unless it can seek.
func (in *carInput) skip(count uint64, output io.Writer) error {
	if count > uint64(in.end-in.offset) {
		return io.ErrUnexpectedEOF
	}
	in.offset += int64(count)
	remaining := int64(count)
	// A seek beyond the end succeeds, so the last byte is read.
	if seeker, isSeeker := in.source.(io.Seeker); isSeeker && remaining > int64(in.buffer.Buffered())+minSeekSize {
		if _, err := seeker.Seek(remaining-int64(in.buffer.Buffered())-1, io.SeekCurrent); err == nil { // a pipe has the method too
			in.buffer.Reset(in.source)
			remaining, output = 1, io.Discard
		}
	}
	for remaining > 0 {
		data, err := in.buffer.Peek(int(min(remaining, int64(in.buffer.Size()))))
		if err != nil {
			return err
		}
		_, _ = output.Write(data)           // it is in memory
		_, _ = in.buffer.Discard(len(data)) // they are buffered
		remaining -= int64(len(data))
	}
	return nil
}

// skipBlockData keeps what checkLastBlock needs.
func (in *carInput) skipBlockData(id cid.Cid, size uint64) error {
	in.lastID, in.lastSize = id, size
	if in.lastData.Reset(); size > maxCheckedBlockSize {
		return in.skip(size, io.Discard)
	}
	return in.skip(size, &in.lastData)
}

// checkLastBlock fails unless the data just before the offset has the hash of its CID.
func (in *carInput) checkLastBlock() error {
	if !in.lastID.Defined() {
		return nil
	}
	if in.lastSize > maxCheckedBlockSize {
		return fmt.Errorf("it has %d bytes, expected at most %d", in.lastSize, maxCheckedBlockSize)
	}
	if seeker, isSeeker := in.source.(io.Seeker); isSeeker && uint64(in.lastData.Len()) < in.lastSize {
		if _, err := seeker.Seek(-int64(in.lastSize)-int64(in.buffer.Buffered()), io.SeekCurrent); err != nil {
			return err
		}
		in.buffer.Reset(in.source)
		if _, err := io.CopyN(&in.lastData, in.buffer, int64(in.lastSize)); err != nil {
			return err
		}
	}
	id, err := in.lastID.Prefix().Sum(in.lastData.Bytes())
	if err == nil && !id.Equals(in.lastID) {
		err = errors.New("its hash is wrong, so the file was not written completely")
	}
	return err
}

// openPayload moves to the CARv1 payload of a CARv2 file, and ends the input with it.
func (in *carInput) openPayload() error {
	if start, _ := in.buffer.Peek(car.PragmaSize); !bytes.Equal(start, car.Pragma) {
		return nil
	}
	var header car.Header
	err := in.skip(car.PragmaSize, io.Discard)
	if err == nil {
		_, err = header.ReadFrom(in)
	}
	if err == nil {
		err = in.skip(header.DataOffset-uint64(in.offset), io.Discard)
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

// skipPadding fails unless only zero bytes remain, since blocks after them would be missed. A preallocated
// file that was cut off ends with zero bytes too, but they begin within a block, or within a CARv2 payload.
func (in *carInput) skipPadding() error {
	if in.end != math.MaxInt64 {
		return errors.New("its length is 0, so the file was not written completely")
	}
	if err := in.checkLastBlock(); err != nil {
		return fmt.Errorf("its length is 0; check the block before it: %w", err)
	}
	for data := make([]byte, readBufferSize); ; {
		count, err := in.Read(data)
		switch {
		case bytes.Count(data[:count], []byte{0}) != count:
			return errors.New("its length is 0, but data follows")
		case errors.Is(err, io.EOF):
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
			err = in.skipBlockData(id, size)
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
