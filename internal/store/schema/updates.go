package schema

import "github.com/wayfern/wayfern/internal/store/kv"

// NewUpdateKey returns the key of the empty row by which a database on disk
// records the number of its latest update.
func NewUpdateKey(number uint64) []byte { return updateTable.newKey(encodeKeyPart(number)) }

// ReadUpdateNumbers returns the numbers of those rows in ascending order. A missing
// format row counts as number 0, the state before the first update.
func ReadUpdateNumbers(reader kv.Reader) (numbers []uint64) {
	if _, exists := reader.Get(formatTable.newKey()); !exists {
		numbers = append(numbers, 0)
	}
	for key := range kv.ScanPrefix(reader, updateTable.newKey()) {
		numbers = append(numbers, decodeNumberKey(reader, key))
	}
	return numbers
}

// DeleteState adds the mutation that deletes the state of a store's owner.
func DeleteState(batch *kv.Batch) { batch.Delete(stateTable.newKey()) }
