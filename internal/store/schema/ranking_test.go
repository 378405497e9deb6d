package schema_test

import (
	"reflect"
	"testing"

	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func TestFirstPageRanksByUptimeUntilAnExpiryOrARestart(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		records, provider := b.newRecordsOpener(t, store.Quota{})(), storetest.NewPeerID(-2)
		key := putPopularKey(t, records, 0, 200, func(i int) int64 { return int64(1000 + i) })
		renew := func(expiry int64, uptimeHours uint8) {
			lease := storetest.NewLease(provider, 1, 1, expiry)
			lease.UptimeHours = uptimeHours
			_, err := records.Put(provider, []record.Record{storetest.NewRecord(v2.Scheme{}, lease, 1, 0)}, nil)
			storetest.RequireNoError(t, err)
		}
		expectFirst := func(step string, cutoff int64, isExpected bool) {
			found := readPages(t, records, key, nil, record.MaxPageSize, cutoff)
			if !reflect.DeepEqual(found, getExpectedPages(storetest.ScanAll(t, records, cutoff), nil, record.MaxPageSize)) {
				t.Fatalf("%s: the first page is not the %d live records of highest rank", step, record.MaxPageSize)
			}
			if isFirst := found[0].records[0].Lease.Provider == provider; isFirst != isExpected {
				t.Fatalf("%s: the long-running provider is first: %t, expected %t", step, isFirst, isExpected)
			}
		}
		renew(100, 1)
		expectFirst("with the earliest expiry", 0, true)
		expectFirst("after its expiry", 100, false)
		expectFirst("for an earlier cutoff", 99, true)
		renew(200, 0)
		expectFirst("after a restart", 0, false)
		renew(300, 2)
		expectFirst("after two hours", 0, true)
	})
}
