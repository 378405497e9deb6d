package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/schema"
)

// Pebble takes a corrupt or missing end of its log for a torn write, and does not
// notice a missing log. So updates are numbered. Each one adds a row with its number
// and deletes its predecessor's: a gap leaves two rows, and a lost end leaves a
// number below the watermark.

// WatermarkName is the file in a database's directory that has the number of the
// last durable update. Without it, a database opens with whatever its files hold.
const WatermarkName = "WATERMARK"

// corruptWatermark means that a read has found a corrupt table.
const corruptWatermark = math.MaxUint64

// watermark is written after an update's sync, so it is never too high, and before the update returns, so
// no crash of the process leaves it below a confirmed one. Neither does a loss of power, unless it is lazy.
type watermark struct {
	mutex sync.Mutex
	// file is nil while the database is not open.
	file   vfs.File
	number uint64

	// syncMutex lets the updates that wait during one sync share the next.
	syncMutex    sync.Mutex
	syncedNumber uint64
	// onCorruption may be nil.
	onCorruption func()
}

func encodeWatermark(number uint64) []byte {
	return appendChecksum(binary.BigEndian.AppendUint64(nil, number))
}

// readWatermark returns 0 if the file is missing or invalid, as after a crash during its creation.
func readWatermark(fileSystem vfs.FS, directory string) (uint64, error) {
	data, err := readFile(fileSystem, fileSystem.PathJoin(directory, WatermarkName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	var number uint64
	if _, err := binary.Decode(data, binary.BigEndian, &number); err == nil && bytes.HasPrefix(data, encodeWatermark(number)) {
		return number, nil
	}
	return 0, nil
}

// open writes the highest number that raise has been given.
func (w *watermark) open(fileSystem vfs.FS, directory string) error {
	file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(directory, WatermarkName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.mutex.Lock()
	w.file = file
	w.mutex.Unlock()
	if err := w.raise(0); err != nil {
		return err
	}
	return errors.Join(w.sync(w.get()), syncDirectory(fileSystem, directory))
}

// sync makes a number that raise has written durable. It must not run during close.
func (w *watermark) sync(number uint64) error {
	w.syncMutex.Lock()
	defer w.syncMutex.Unlock()
	w.mutex.Lock()
	file, writtenNumber := w.file, w.number
	w.mutex.Unlock()
	if file == nil || number <= w.syncedNumber {
		return nil
	}
	if err := file.SyncData(); err != nil {
		return err
	}
	w.syncedNumber = writtenNumber
	return nil
}

// raise takes the number of a durable update, or corruptWatermark.
func (w *watermark) raise(number uint64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.number = max(w.number, number); w.file == nil {
		return nil
	}
	_, err := w.file.WriteAt(encodeWatermark(w.number), 0)
	return err
}

// markCorrupt makes the next opening fail with ErrDamaged.
func (w *watermark) markCorrupt() {
	_ = w.raise(corruptWatermark) // after an error, a later read finds the table again
	if w.onCorruption != nil {
		w.onCorruption()
	}
}

func (w *watermark) get() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.number
}

func (w *watermark) close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	file := w.file
	if w.file = nil; file == nil {
		return nil
	}
	return errors.Join(file.Sync(), file.Close())
}

// readUpdateNumbers returns the numbers that have a row, in ascending order.
func readUpdateNumbers(database *pebble.DB, split pebble.Split) (numbers []uint64, err error) {
	_, err = runReader(database, split, 0, func(reader kv.Reader) { numbers = schema.ReadUpdateNumbers(reader) })
	return numbers, err
}

func openReadOnlyFiles(config databaseConfig, failure *failure, mark *watermark) (*pebble.DB, pebble.Split, error) {
	options := newOptions(config.fileSystem, failure, mark, config.tune)
	options.ReadOnly = true
	database, err := pebble.Open(config.directory, options)
	return database, options.Comparer.Split, err
}

// verifyFiles fails with ErrDamaged unless the files have every update up to
// durableNumber. It opens them read-only, because Pebble deletes a log that it has
// replayed, and with it whatever follows a corrupt record.
func verifyFiles(config databaseConfig, durableNumber uint64) error {
	database, _, err := openVerifiedFiles(config, &failure{}, &watermark{}, durableNumber)
	if err != nil {
		return err
	}
	return database.Close()
}

// openVerifiedFiles is verifyFiles that leaves the database open. It also removes the unfinished tables of intact files.
func openVerifiedFiles(config databaseConfig, failure *failure, mark *watermark, durableNumber uint64) (*pebble.DB, pebble.Split, error) {
	if durableNumber == corruptWatermark {
		return nil, nil, fmt.Errorf("%w: an earlier read has found a corrupt table", ErrDamaged)
	}
	database, split, err := openReadOnlyFiles(config, failure, mark)
	if err != nil {
		return nil, nil, err
	}
	switch numbers, readErr := readUpdateNumbers(database, split); {
	case readErr != nil:
		err = readErr
	case len(numbers) > 1:
		err = fmt.Errorf("%w: the updates that follow number %d are lost", ErrDamaged, numbers[0])
	case len(numbers) == 0 || numbers[0] < durableNumber:
		err = fmt.Errorf("%w: the last one has number %d, expected %d", errTruncated, append(numbers, 0)[0], durableNumber)
	default:
		err = removeUnfinishedTables(config.fileSystem, config.directory, database)
	}
	if err != nil {
		return nil, nil, errors.Join(err, database.Close())
	}
	return database, split, nil
}
