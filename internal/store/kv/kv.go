// Package kv is the ordered key-value database beneath the stores.
package kv

import (
	"bytes"
	"iter"
)

// Database is safe for concurrent use. A transaction fails with the first error
// of its Reader, and then writes nothing.
type Database interface {
	// View runs read on a snapshot that has every Update that has returned, and
	// only durable ones. read may call Update.
	View(read func(Reader)) error
	// Update runs write, one at a time, and applies the batch atomically. The
	// reader sees all earlier updates but not the batch. Update returns once
	// those updates and the batch are durable, even if the batch is empty.
	Update(write func(Reader, *Batch)) error
}

// Reader reads one state of a database. After an error it finds nothing.
type Reader interface {
	// Get returns the value of key, which is valid until the next Get.
	Get(key []byte) (value []byte, exists bool)
	// Scan yields the keys from lower, inclusive, to upper, exclusive, in
	// ascending order. A key and its value are valid for one iteration.
	Scan(lower, upper []byte) iter.Seq2[[]byte, []byte]
	// Fail records err, unless it is nil or an error is recorded already.
	Fail(err error)
	// Err returns the recorded error.
	Err() error
	// GetUpdateNumber returns the number of the last update in this state. The next update with
	// a mutation gets the next number. That of an update which has failed may be used again.
	GetUpdateNumber() uint64
}

// Status implements the methods of a Reader that read no row.
type Status struct {
	UpdateNumber uint64
	err          error
}

// GetUpdateNumber implements Reader.
func (s *Status) GetUpdateNumber() uint64 { return s.UpdateNumber }

// Fail implements Reader.
func (s *Status) Fail(err error) {
	if s.err == nil {
		s.err = err
	}
}

// Err implements Reader.
func (s *Status) Err() error { return s.err }

// Mutation sets or deletes one key.
type Mutation struct {
	Key, Value []byte
	IsDeletion bool
}

// Batch is mutations in the order in which they apply. It owns their slices.
type Batch []Mutation

// Set adds the mutation that gives key a value.
func (b *Batch) Set(key, value []byte) { *b = append(*b, Mutation{Key: key, Value: value}) }

// Delete adds the mutation that removes key.
func (b *Batch) Delete(key []byte) { *b = append(*b, Mutation{Key: key, IsDeletion: true}) }

// GetPrefixEnd returns the lowest key above all keys that start with prefix,
// which must have a byte below 0xff.
func GetPrefixEnd(prefix []byte) []byte {
	last := len(prefix) - 1
	for prefix[last] == 0xff {
		last--
	}
	end := bytes.Clone(prefix[:last+1])
	end[last]++
	return end
}

// ScanPrefix yields the keys that start with prefix, as Reader.Scan does.
func ScanPrefix(reader Reader, prefix []byte) iter.Seq2[[]byte, []byte] {
	return reader.Scan(prefix, GetPrefixEnd(prefix))
}
