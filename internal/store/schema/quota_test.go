package schema_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// fillLeases writes records with a lease each until a quota named limit refuses
// one, and returns their number.
func fillLeases(t *testing.T, records store.Records, limit string, getProvider func(serial uint64) identity.PeerID) (count int) {
	t.Helper()
	for serial := range uint64(1000) {
		lease := storetest.NewLease(getProvider(serial), 10*serial, 10*serial, 10)
		_, err := records.Put(lease.Provider, storetest.NewRecords(v2.Scheme{}, lease), nil)
		if errors.Is(err, store.ErrQuota) && strings.HasSuffix(err.Error(), limit) {
			return int(serial)
		}
		storetest.RequireNoError(t, err)
	}
	t.Fatalf("no write exceeded the limit of %s", limit)
	return 0
}

func TestFullLeaseQuotaRefusesNewLeasesAndTakesRenewals(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		open := b.newRecordsOpener(t, store.Quota{MaxLeaseBytes: 8000})
		getProvider := func(serial uint64) identity.PeerID { return storetest.NewPeerID(int(serial)) }
		count := fillLeases(t, open(), "6000 bytes of leases (max_lease_bytes)", getProvider)
		records := open()
		requireCount(t, records, count)
		if _, err := records.Put(provider, nil, []*record.Lease{storetest.NewLease(provider, 5, 5, 10)}); !errors.Is(err, store.ErrQuota) {
			t.Fatalf("a lease without entries returned %v after reopening, expected ErrQuota", err)
		}
		for serial := range uint64(count) {
			larger := storetest.NewLease(getProvider(serial), 10*serial, 10*serial, 20)
			larger.Addresses = [][]byte{make([]byte, 20)}
			putLease(t, records, larger)
		}
		storetest.RequireNoError(t, records.Expire(10))
		requireCount(t, records, count)
		storetest.RequireNoError(t, records.Expire(20))
		if again := fillLeases(t, records, "6000 bytes of leases (max_lease_bytes)", getProvider); again != count {
			t.Fatalf("%d leases fit after all expired, expected %d", again, count)
		}
	})
}

func TestLeaseQuotaOfOneProviderBindsOnlyItsOwnWrites(t *testing.T) {
	records, other := memory.NewRecords(store.Quota{MaxLeaseBytesPerProvider: 8000}), storetest.NewPeerID(1)
	count := fillLeases(t, records, "(max_lease_bytes_per_provider)", func(uint64) identity.PeerID { return provider })
	putLease(t, records, storetest.NewLease(other, 1, 1, 10))
	_, err := records.Put(other, storetest.NewRecords(v2.Scheme{}, storetest.NewLease(provider, 1, 1, 10)), nil)
	storetest.RequireNoError(t, err)
	requireCount(t, records, count+2)
	_, err = records.Put(provider, nil, []*record.Lease{storetest.NewLease(provider, 0, 10_000, 20)}) // replaces all others
	storetest.RequireNoError(t, err)
	putLease(t, records, storetest.NewLease(provider, 20_000, 20_000, 10))
}

// Overlapping leases may use the last quarter of the quota, but no more.
func TestRenewalsCannotExceedTheLeaseQuota(t *testing.T) {
	records := memory.NewRecords(store.Quota{MaxLeaseBytesPerProvider: 8000})
	for i := range uint64(100) {
		if _, err := records.Put(provider, nil, []*record.Lease{storetest.NewLease(provider, i, 1000, int64(10+i))}); errors.Is(err, store.ErrQuota) {
			return
		}
	}
	t.Fatal("100 leases of over 100 bytes fit in a quota of 8,000 bytes")
}
