package faulty

import (
	"fmt"
	"syscall"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

// ErrDiskFull is the error of every write to a full disk.
var ErrDiskFull = fmt.Errorf("injected fault: %w", syscall.ENOSPC)

// SetDiskFull makes every write of the wrapped stores fail, or succeed again.
// Deletions fail too, as they do in a log-structured store. Reads are unaffected.
func (i *Injector) SetDiskFull(isFull bool) { i.isDiskFull.Store(isFull) }

// WrapStores replaces the stores of peerConfig with ones that SetDiskFull affects.
func (i *Injector) WrapStores(peerConfig *peer.Config) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	clear(i.stores[:])
	stores := map[keyspace.Version]store.Records{}
	for version, inner := range peerConfig.Stores {
		i.stores[version], stores[version] = inner, &recordsWrapper{inner, i}
	}
	peerConfig.Stores = stores
	peerConfig.Catalog, peerConfig.State = &catalogWrapper{peerConfig.Catalog, i}, &stateWrapper{peerConfig.State, i}
}

// runWrite runs write unless the disk is full.
func (i *Injector) runWrite(write func() error) error {
	if i.isDiskFull.Load() {
		return ErrDiskFull
	}
	return write()
}

type stateWrapper struct {
	store.Cache
	injector *Injector
}

func (w *stateWrapper) SaveState(state []byte) error {
	return w.injector.runWrite(func() error { return w.Cache.SaveState(state) })
}

func (w *stateWrapper) SaveUnsynced(state []byte) error {
	return w.injector.runWrite(func() error { return w.Cache.SaveUnsynced(state) })
}

type recordsWrapper struct {
	store.Records
	injector *Injector
}

func (w *recordsWrapper) SaveState(state []byte) error {
	return w.injector.runWrite(func() error { return w.Records.SaveState(state) })
}

func (w *recordsWrapper) Put(writer identity.PeerID, records []record.Record, leases []*record.Lease) (newCount int, err error) {
	err = w.injector.runWrite(func() (err error) {
		newCount, err = w.Records.Put(writer, records, leases)
		return err
	})
	return newCount, err
}

func (w *recordsWrapper) PutPage(writer identity.PeerID, page *store.Page) (newCount int, err error) {
	err = w.injector.runWrite(func() (err error) {
		newCount, err = w.Records.PutPage(writer, page)
		return err
	})
	return newCount, err
}

func (w *recordsWrapper) WriteAll(writes []*store.Write) {
	if err := w.injector.runWrite(func() error { w.Records.WriteAll(writes); return nil }); err != nil {
		for _, write := range writes {
			write.Err = err
		}
	}
}

func (w *recordsWrapper) Delete(keys keyspace.Set) error {
	return w.injector.runWrite(func() error { return w.Records.Delete(keys) })
}

func (w *recordsWrapper) Replace(records []record.Record) error {
	return w.injector.runWrite(func() error { return w.Records.Replace(records) })
}

func (w *recordsWrapper) DeleteIndexed(entries []store.IndexEntry) error {
	return w.injector.runWrite(func() error { return w.Records.DeleteIndexed(entries) })
}

func (w *recordsWrapper) Expire(cutoff int64) error {
	return w.injector.runWrite(func() error { return w.Records.Expire(cutoff) })
}

func (w *recordsWrapper) GetFilter() store.Filter {
	return &filterWrapper{w.Records.GetFilter(), w.injector}
}

type filterWrapper struct {
	store.Filter
	injector *Injector
}

func (w *filterWrapper) Merge(entries []keyfilter.Entry) error {
	return w.injector.runWrite(func() error { return w.Filter.Merge(entries) })
}

type catalogWrapper struct {
	store.Catalog
	injector *Injector
}

func (w *catalogWrapper) SaveState(state []byte) error {
	return w.injector.runWrite(func() error { return w.Catalog.SaveState(state) })
}

func (w *catalogWrapper) Add(multihashes [][]byte, firstSerial uint64, state []byte) (serials []uint64, err error) {
	err = w.injector.runWrite(func() (err error) {
		serials, err = w.Catalog.Add(multihashes, firstSerial, state)
		return err
	})
	return serials, err
}

func (w *catalogWrapper) Remove(multihashes [][]byte) (removedCount int, err error) {
	err = w.injector.runWrite(func() (err error) {
		removedCount, err = w.Catalog.Remove(multihashes)
		return err
	})
	return removedCount, err
}
