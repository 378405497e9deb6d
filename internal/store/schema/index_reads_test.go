package schema_test

import (
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func TestScanOffsetsVisitsEachOffsetOnce(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		records := b.newRecordsOpener(t, store.Quota{})()
		popular := putPopularKey(t, records, 0, 200, func(int) int64 { return 10 })
		lease := storetest.NewLease(storetest.NewPeerID(1000), 1, 300, 10)
		_, err := records.Put(lease.Provider, storetest.NewRecords(v2.Scheme{}, lease), nil)
		storetest.RequireNoError(t, err)
		for _, length := range []int{0, 3, keyspace.BitCount} {
			var expected, actual []uint64
			prefix := keyspace.NewPrefix(popular.First(), length)
			for _, r := range storetest.ScanAll(t, records, 0) {
				if prefix.Contains(r.Position) {
					expected = append(expected, record.GetOffset(r.Position))
				}
			}
			storetest.RequireNoError(t, records.ScanOffsets(prefix, -1, func(offset uint64) bool {
				actual = append(actual, offset)
				return true
			}))
			if expected = slices.Compact(expected); len(actual) == 0 || !slices.Equal(actual, expected) {
				t.Errorf("under %s, %d offsets were visited, expected the %d of Scan", prefix, len(actual), len(expected))
			}
		}
		visitCount := 0
		storetest.RequireNoError(t, records.ScanOffsets(keyspace.Prefix{}, -1, func(uint64) bool { visitCount++; return false }))
		if visitCount != 1 {
			t.Errorf("%d offsets were visited after the first visit returned false, expected 1", visitCount)
		}
	})
}
