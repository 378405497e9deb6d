package disk

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// Pebble's reader of logs ends at the first invalid chunk, so a salvage parses them itself. A chunk
// has a checksum (4 bytes), its payload's length (2), its type (1), the log's number (4), an offset
// (8) and the payload. A batch is one full chunk, or a first one, middle ones and a last one.
const (
	chunkTypeOffset, chunkHeaderSize = 6, 19

	fullChunk, firstChunk, lastChunk = 9, 10, 12
	// A database's first log has headers without the offset, whose types are lower by
	// shortTypeOffset. Such a header without a checksum also ends every closed log.
	shortHeaderSize, shortTypeOffset = 11, 4
)

var chunkChecksumTable = crc32.MakeTable(crc32.Castagnoli)

// parseChunk returns type 0 unless data starts with a valid chunk.
func parseChunk(data []byte) (chunkType byte, payload []byte, size int) {
	if len(data) < shortHeaderSize || data[chunkTypeOffset] < fullChunk-shortTypeOffset || data[chunkTypeOffset] > lastChunk {
		return 0, nil, 0
	}
	chunkType, start := data[chunkTypeOffset], chunkHeaderSize
	if chunkType < fullChunk {
		chunkType, start = chunkType+shortTypeOffset, shortHeaderSize
	}
	end := start + int(binary.LittleEndian.Uint16(data[4:]))
	if end > len(data) {
		return 0, nil, 0
	}
	const maskDelta = 0xa282ead8
	if sum := crc32.Checksum(data[chunkTypeOffset:end], chunkChecksumTable); (sum>>15|sum<<17)+maskDelta != binary.LittleEndian.Uint32(data) {
		return 0, nil, 0
	}
	return chunkType, data[start:end], end
}

// parseLog returns the batches of a log, and reports whether it has skipped anything but padding.
// Of a batch with an invalid chunk it returns the part before that.
func parseLog(data []byte) (batches [][]byte, isDamaged bool) {
	isOpen, zeroCount := false, 0
	for len(data) > 0 {
		chunkType, payload, size := parseChunk(data)
		if chunkType != 0 && zeroCount >= chunkHeaderSize { // padding is shorter than a header
			isDamaged, isOpen = true, false
		}
		if zeroCount++; chunkType != 0 || data[0] != 0 {
			zeroCount = 0
		}
		switch {
		case chunkType == 0 && len(data) == shortHeaderSize && data[chunkTypeOffset] == fullChunk-shortTypeOffset:
			return batches, isDamaged || isOpen
		case chunkType == 0:
			if data[0] != 0 { // zeros pad the end of a block
				isDamaged, isOpen = true, false
			}
			data = data[1:]
			continue
		case chunkType == fullChunk || chunkType == firstChunk:
			batches, isDamaged, isOpen = append(batches, slices.Clone(payload)), isDamaged || isOpen, chunkType == firstChunk
		case isOpen:
			batches[len(batches)-1], isOpen = append(batches[len(batches)-1], payload...), chunkType != lastChunk
		default:
			isDamaged = true
		}
		data = data[size:]
	}
	return batches, isDamaged || isOpen
}

func readLog(config databaseConfig, name string) (batches [][]byte, isDamaged bool, err error) {
	data, err := readFile(config.fileSystem, config.fileSystem.PathJoin(config.directory, name))
	batches, isDamaged = parseLog(data)
	return batches, isDamaged, err
}

func visitLog(config databaseConfig, name string, visit mutationVisitor) error {
	batches, _, err := readLog(config, name)
	for i := 0; i < len(batches) && err == nil; i++ {
		err = visitBatch(batches[i], visit)
	}
	return err
}

// visitBatch visits the complete mutations of a batch that may be cut, at which Pebble's reader
// can panic. A mutation is its kind, its key, and its value or the end of its range.
func visitBatch(batch []byte, visit mutationVisitor) error {
	header, isComplete := batchrepr.ReadHeader(batch)
	if !isComplete {
		return nil
	}
	for data, sequence := batch[batchrepr.HeaderLen:], uint64(header.SeqNum); len(data) > 0; sequence++ {
		kind := pebble.InternalKeyKind(data[0])
		mutation := newMutation(kind, nil, nil)
		if mutation.Key, data, isComplete = cutField(data[1:]); isComplete && (!mutation.IsDeletion || kind == pebble.InternalKeyKindRangeDelete) {
			mutation.Value, data, isComplete = cutField(data)
		}
		if !isComplete {
			return nil
		}
		if err := visit(mutation, sequence); err != nil {
			return err
		}
	}
	return nil
}

// cutField splits data after a length and that many bytes.
func cutField(data []byte) (field, rest []byte, isComplete bool) {
	length, size := binary.Uvarint(data)
	if size <= 0 || length > uint64(len(data)-size) {
		return nil, nil, false
	}
	return data[size:][:length], data[size:][length:], true
}
