package disk

import (
	"errors"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/store/kv"
)

// emptyDatabase is never written.
var emptyDatabase = kv.NewMemory()

// lazyDatabase is a kv.Database that is created by the first update with a
// mutation. It runs the function of that update twice.
type lazyDatabase struct {
	open func() (*markedDatabase, error)

	mutex    sync.Mutex
	opened   *markedDatabase
	isClosed bool
}

func openLazyDatabase(fileSystem vfs.FS, directory string, open func() (*markedDatabase, error)) (*lazyDatabase, error) {
	l := &lazyDatabase{open: open}
	_, err := fileSystem.Stat(directory)
	_, err = l.getDatabase(!errors.Is(err, fs.ErrNotExist))
	return l, err
}

// getDatabase returns nil if the database is neither open nor required.
func (l *lazyDatabase) getDatabase(isRequired bool) (_ *markedDatabase, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return nil, ErrClosed
	}
	if l.opened == nil && isRequired {
		l.opened, err = l.open()
	}
	return l.opened, err
}

func (l *lazyDatabase) View(read func(kv.Reader)) error {
	opened, err := l.getDatabase(false)
	switch {
	case err != nil:
		return err
	case opened == nil:
		return emptyDatabase.View(read)
	}
	return opened.View(read)
}

func (l *lazyDatabase) Update(write func(kv.Reader, *kv.Batch)) error {
	opened, err := l.getDatabase(false)
	if err == nil && opened == nil {
		var batch kv.Batch
		if err = emptyDatabase.View(func(reader kv.Reader) { write(reader, &batch) }); err != nil || len(batch) == 0 {
			return err
		}
		opened, err = l.getDatabase(true)
	}
	if err != nil {
		return err
	}
	return opened.Update(write)
}

func (l *lazyDatabase) Close() error {
	l.mutex.Lock()
	l.isClosed = true
	opened := l.opened
	l.mutex.Unlock()
	if opened == nil {
		return nil
	}
	return opened.Close()
}
