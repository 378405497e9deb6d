package httpapi

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ipfs/go-cid"
)

const (
	// maxSpoolMemory is the bytes of unread ids, about 29,000, from which an idSpool uses a file.
	maxSpoolMemory = 1 << 20
	// The file leaves half of the initial free space to the stores and the catalog, within these bounds.
	minSpoolReserve, maxSpoolReserve = 64 << 20, 1 << 30
)

var errSpoolFull = errors.New("the peer's disk has too little free space to buffer the list; free some, or split the list")

// idSpool is a FIFO queue of any number of CIDs, for one producer and one consumer. The producer waits only for disk space.
type idSpool struct {
	// directory gets the file, which has no name.
	directory   string
	minFreeSize uint64
	// consumerAwaitsEnd means that the consumer may block until the producer has ended, so that must not wait.
	consumerAwaitsEnd bool

	mutex   sync.Mutex
	changed *sync.Cond
	// The unread ids are those of file from readOffset to writeOffset, and then those of tail.
	file                    *os.File
	readOffset, writeOffset int64
	tail                    []byte
	// endErr is nil until the producer has ended, and io.EOF if it had no error.
	endErr error
	// isAbandoned means that the consumer has ended.
	isAbandoned bool
}

func newIDSpool(directory string) *idSpool {
	s := &idSpool{directory: directory}
	s.changed, s.minFreeSize = sync.NewCond(&s.mutex), getSpoolReserve(s.getFreeSize())
	return s
}

func getSpoolReserve(freeSize uint64) uint64 {
	return min(max(freeSize/2, minSpoolReserve), maxSpoolReserve)
}

// getFreeSize returns math.MaxUint64 if the file system reports none.
func (s *idSpool) getFreeSize() uint64 {
	usage, err := vfs.Default.GetDiskUsage(cmp.Or(s.directory, os.TempDir()))
	if err != nil {
		return math.MaxUint64
	}
	return usage.AvailBytes
}

// addIDs is the producer. It ends at the first error of ids or of the file.
func (s *idSpool) addIDs(ids iter.Seq2[cid.Cid, error]) {
	endErr := io.EOF
	for id, err := range ids {
		if err == nil {
			err = s.addID(id)
		}
		if err != nil {
			endErr = err
			break
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.endErr = endErr
	s.changed.Signal()
}

func (s *idSpool) addID(id cid.Cid) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.changed.Signal()
	if s.tail = append(s.tail, id.KeyString()...); len(s.tail) < maxSpoolMemory {
		return nil
	}
	if s.getFreeSize() < s.minFreeSize {
		if s.consumerAwaitsEnd {
			return errSpoolFull
		}
		for len(s.tail) >= maxSpoolMemory/2 && !s.isAbandoned {
			s.changed.Wait()
		}
		if s.isAbandoned {
			return io.ErrClosedPipe
		}
		return nil
	}
	if err := s.writeTail(); err != nil {
		return fmt.Errorf("buffer the list: %w", err)
	}
	return nil
}

func (s *idSpool) writeTail() (err error) {
	if s.file == nil {
		if s.file, err = createUnnamedFile(s.directory); err != nil {
			return err
		}
	}
	if s.readOffset == s.writeOffset {
		s.readOffset, s.writeOffset = 0, 0
	}
	if _, err := s.file.WriteAt(s.tail, s.writeOffset); err != nil {
		return err
	}
	s.writeOffset, s.tail = s.writeOffset+int64(len(s.tail)), nil
	return nil
}

// Read returns the binary CIDs. It waits for the producer.
func (s *idSpool) Read(data []byte) (count int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.readOffset == s.writeOffset && len(s.tail) == 0 {
		if s.endErr != nil {
			return 0, s.endErr
		}
		s.changed.Wait()
	}
	if s.readOffset == s.writeOffset {
		count = copy(data, s.tail)
		s.tail = s.tail[count:]
		s.changed.Signal()
		return count, nil
	}
	count, err = s.file.ReadAt(data[:min(int64(len(data)), s.writeOffset-s.readOffset)], s.readOffset)
	s.readOffset += int64(count)
	return count, err
}

// readIDs is the consumer. It yields the producer's error last.
func (s *idSpool) readIDs(yield func(cid.Cid, error) bool) {
	for input := bufio.NewReaderSize(s, 32<<10); ; {
		id := cid.Undef
		_, err := input.Peek(1)
		if err == io.EOF { //nolint:errorlint // an error of the list may wrap it
			return
		}
		if err == nil {
			_, id, err = cid.CidFromReader(input)
		}
		if !yield(id, err) || err != nil {
			return
		}
	}
}

// abandon ends a wait of the producer, once the consumer has ended.
func (s *idSpool) abandon() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isAbandoned = true
	s.changed.Signal()
}

// closeFile must follow the ends of the producer and the consumer.
func (s *idSpool) closeFile() {
	if s.file != nil {
		_ = s.file.Close() // nothing reads it again
	}
}
