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
	// lookup serves every Get, so that ascending keys reuse the loaded blocks.
	lookup *pebble.Iterator
}

func runReader(source pebble.Reader, read func(kv.Reader)) error {
	r := reader{source: source}
	read(&r)
	if r.lookup != nil {
		r.Fail(r.lookup.Close())
	}
	return r.Err()
}

func (r *reader) Get(key []byte) ([]byte, bool) {
	if r.lookup == nil {
		var err error
		r.lookup, err = r.source.NewIter(&pebble.IterOptions{UseL6Filters: true})
		r.Fail(err)
	}
	if r.Err() != nil {
		return nil, false
	}
	if !r.lookup.SeekPrefixGE(key) { // the default comparer's prefix is the whole key
		r.Fail(r.lookup.Error())
		return nil, false
	}
	value, err := r.lookup.ValueAndErr()
	r.Fail(err)
	return value, err == nil
}

func (r *reader) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if bytes.Compare(lower, upper) >= 0 {
			return
		}
		iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
		if err != nil {
			r.Fail(err)
			return
		}
		defer func() { r.Fail(iterator.Close()) }()
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			value, err := iterator.ValueAndErr()
			if r.Fail(err); r.Err() != nil || !yield(iterator.Key(), value) {
				return
			}
		}
	}
}
