package schema_test

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/schema"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func TestErrorOfACorruptRowOmitsItsKey(t *testing.T) {
	database := kv.NewMemory()
	records, err := schema.OpenRecords(database, store.Quota{})
	storetest.RequireNoError(t, err)
	putLease(t, records, storetest.NewLease(provider, 1, 1, 10))
	position := storetest.ScanAll(t, records, 0)[0].Position
	storetest.RequireNoError(t, database.Update(func(reader kv.Reader, batch *kv.Batch) {
		for key := range reader.Scan([]byte{0}, []byte{0xff}) {
			if strings.HasPrefix(string(key[1:]), string(position[:])) {
				batch.Set([]byte(string(key)), []byte{1})
			}
		}
	}))
	err = records.Scan(record.Range{}, 0, func(*record.Record) bool { return true })
	if err == nil || !strings.Contains(err.Error(), "corrupt") || strings.Contains(err.Error(), hex.EncodeToString(position[:4])) {
		t.Errorf("the error is %v, expected one of a corrupt row without the position %x", err, position[:])
	}
}
