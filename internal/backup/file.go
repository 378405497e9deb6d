// Package backup is the file format of a provider's backup: a magic line, a header with
// its length, a snapshot of the catalog, and the SHA-256 of all that.
package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

const (
	magic         = "wayfern-catalog-backup\n"
	formatVersion = 2
	maxHeaderSize = 64 << 10
)

// ExpiredLifetime is Header.RecordLifetime of a catalog that may lack withdrawals from before
// Header.Time. Holders may drop those at any time, so such a backup is old at once.
const ExpiredLifetime = time.Nanosecond

// ErrInvalid marks a file that is no complete backup.
var ErrInvalid = errors.New("not a complete backup of a catalog")

// Header says whose catalog follows.
type Header struct {
	Network  identity.NetworkID
	Provider identity.PeerID
	// Time precedes the snapshot, and is in Unix milliseconds.
	Time int64
	// Addresses is the binary multiaddrs of provider_addresses, or those that an IPFS node has reported.
	Addresses [][]byte
	// RecordLifetime is the one in force at Time, or ExpiredLifetime. It is 0 in format 1.
	RecordLifetime time.Duration
}

// Code implements codec.Value.
func (h *Header) Code(c *codec.Codec) {
	version := c.FormatVersions("the backup", 1, formatVersion)
	c.Fixed(h.Network[:])
	c.Fixed(h.Provider[:])
	codec.Uint(c, &h.Time)
	codec.SliceFunc(c, &h.Addresses, record.MaxAddressCount, func(address *[]byte) { codec.Bytes(c, address, record.MaxAddressLength) })
	if version >= 2 {
		codec.Uint(c, &h.RecordLifetime)
	}
}

// GetTime returns Time.
func (h *Header) GetTime() time.Time { return time.UnixMilli(h.Time) }

// Write returns the number of ids in the backup.
func Write(output io.Writer, header Header, catalog store.Snapshotter) (idCount int, err error) {
	checksum, encoded := sha256.New(), codec.Encode(&header)
	hashed := io.MultiWriter(output, checksum)
	if _, err := hashed.Write(append(binary.AppendUvarint([]byte(magic), uint64(len(encoded))), encoded...)); err != nil {
		return 0, err
	}
	if idCount, err = catalog.WriteSnapshot(hashed); err != nil {
		return 0, err
	}
	_, err = output.Write(checksum.Sum(nil))
	return idCount, err
}

// checkedReader passes on all but the last sha256.Size bytes of source. It
// returns io.EOF only if those are the checksum of the others.
type checkedReader struct {
	source   *bufio.Reader
	checksum hash.Hash
}

func (r *checkedReader) Read(data []byte) (int, error) {
	ahead, err := r.source.Peek(min(len(data)+sha256.Size, r.source.Size()))
	if count := len(ahead) - sha256.Size; count > 0 && (err == nil || errors.Is(err, io.EOF)) {
		copy(data, ahead[:count])
		r.checksum.Write(ahead[:count])
		return r.source.Discard(count)
	}
	if errors.Is(err, io.EOF) && !bytes.Equal(ahead, r.checksum.Sum(nil)) {
		return 0, fmt.Errorf("%w: it is cut off or corrupt", ErrInvalid)
	}
	return 0, err
}

// Read passes the header and the snapshot to load, which must not trust them until Read has returned nil.
// With a nil load, it only checks the file.
func Read(input io.Reader, load func(Header, *bufio.Reader) error) (header Header, err error) {
	source := bufio.NewReaderSize(input, 256<<10)
	if start, err := source.Peek(len(magic)); string(start) != magic {
		if err != nil && !errors.Is(err, io.EOF) {
			return header, err
		}
		return header, fmt.Errorf("%w: it does not start with %q", ErrInvalid, magic)
	}
	content := bufio.NewReaderSize(&checkedReader{source, sha256.New()}, 128<<10)
	if header, err = readHeader(content); err == nil && load != nil {
		err = load(header, content)
	}
	// A wrong checksum explains any other error.
	restSize, checkErr := io.Copy(io.Discard, content)
	switch {
	case checkErr != nil:
		return header, checkErr
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || err == nil && load != nil && restSize > 0:
		return header, fmt.Errorf("%w: its snapshot does not end with the file", ErrInvalid)
	}
	return header, err
}

func readHeader(content *bufio.Reader) (header Header, err error) {
	_, _ = content.Discard(len(magic)) // the next read has the error
	size, err := binary.ReadUvarint(content)
	if err != nil || size > maxHeaderSize {
		return header, fmt.Errorf("%w: its header has no valid size", ErrInvalid)
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(content, encoded); err != nil {
		return header, err
	}
	if err := codec.Decode(encoded, &header); err != nil {
		return header, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return header, nil
}
