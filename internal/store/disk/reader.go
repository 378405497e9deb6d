package disk

import (
	"bytes"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wayfern/wayfern/internal/store/kv"
)

// reader is a kv.Reader on Pebble.
type reader struct {
	kv.Status
	source pebble.Reader
	split  pebble.Split
	// lookup serves every Get, so that ascending keys reuse the loaded blocks.
	lookup *pebble.Iterator
	// idle serves the next Scan within one filter prefix, for the same reason.
	idle *pebble.Iterator
	// seekCost is for each sorted run.
	seekCost int
}

func runReader(source pebble.Reader, split pebble.Split, updateNumber uint64, read func(kv.Reader)) (seekCost int, err error) {
	r := reader{Status: kv.Status{UpdateNumber: updateNumber}, source: source, split: split}
	read(&r)
	r.closeIterator(r.lookup)
	r.closeIterator(r.idle)
	return r.seekCost, r.Err()
}

func (r *reader) closeIterator(iterator *pebble.Iterator) {
	if iterator != nil {
		r.Fail(iterator.Close())
	}
}

// openIterator returns nil if it fails the reader.
func (r *reader) openIterator(options pebble.IterOptions) *pebble.Iterator {
	options.UseL6Filters = true
	iterator, err := r.source.NewIter(&options)
	r.Fail(err)
	return iterator
}

func (r *reader) Get(key []byte) ([]byte, bool) {
	if r.lookup == nil {
		r.lookup = r.openIterator(pebble.IterOptions{})
	}
	if r.Err() != nil {
		return nil, false
	}
	if r.seekCost += pointSeekCost; !r.lookup.SeekPrefixGE(key) || !bytes.Equal(r.lookup.Key(), key) {
		r.Fail(r.lookup.Error())
		return nil, false
	}
	value, err := r.lookup.ValueAndErr()
	r.Fail(err)
	return value, err == nil
}

func (r *reader) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		switch {
		case r.Err() != nil || bytes.Compare(lower, upper) >= 0:
		case bytes.Equal(r.split.Prefix(lower), r.split.Prefix(upper)):
			r.seekCost += pointSeekCost
			r.scanPrefix(lower, upper, yield)
		default:
			r.seekCost += rangeSeekCost
			if iterator := r.openIterator(pebble.IterOptions{LowerBound: lower, UpperBound: upper}); iterator != nil {
				defer r.closeIterator(iterator)
				r.yieldRows(iterator, iterator.First(), nil, yield)
			}
		}
	}
}

// scanPrefix reads no table whose filter lacks the prefix that the bounds share.
func (r *reader) scanPrefix(lower, upper []byte, yield func(key, value []byte) bool) {
	iterator := r.idle
	if r.idle = nil; iterator == nil {
		iterator = r.openIterator(pebble.IterOptions{})
	}
	if iterator != nil {
		r.yieldRows(iterator, iterator.SeekPrefixGE(lower), upper, yield)
		r.closeIterator(r.idle) // of a nested Scan
		r.idle = iterator
	}
}

// yieldRows ends at upper, unless it is nil.
func (r *reader) yieldRows(iterator *pebble.Iterator, isValid bool, upper []byte, yield func(key, value []byte) bool) {
	for ; isValid && (upper == nil || bytes.Compare(iterator.Key(), upper) < 0); isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if r.Fail(err); r.Err() != nil || !yield(iterator.Key(), value) {
			return
		}
	}
	r.Fail(iterator.Error())
}
