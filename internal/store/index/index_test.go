package index

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

func listKeys(x *Index, provider *record.ProviderKey, first, last uint64) (keys []Key) {
	x.Scan(Query{First: first, Last: last, MinExpiry: math.MinInt64, MaxExpiry: math.MaxInt64, Provider: provider}, func(entries []store.IndexEntry) bool {
		for _, e := range entries {
			keys = append(keys, Key{e.Offset, e.Provider, e.Serial, e.Fingerprint})
		}
		return true
	})
	return keys
}

// Each provider in turn writes most new entries, while the earlier ones lose theirs.
func TestProvidersKeepTheirEntriesWhileTheyGrowLargeAndShrink(t *testing.T) {
	const providerCount, stepsPerProvider = 4, 25
	random, x := rand.New(rand.NewPCG(1, 0)), &Index{}
	var stored []Key
	wasLarge := map[providerHash]bool{}
	for step := range providerCount * stepsPerProvider {
		var change Change
		stored = slices.DeleteFunc(stored, func(key Key) bool {
			isRemoved := int(key.Provider[0]) < step/stepsPerProvider && random.IntN(4) == 0
			if isRemoved {
				change.Removals = append(change.Removals, key)
			}
			return isRemoved
		})
		for range 200 {
			key := Key{Offset: random.Uint64N(4000) << 52, Provider: record.ProviderKey{byte(step / stepsPerProvider)}, Serial: random.Uint64(), Fingerprint: 1}
			if key.Offset += random.Uint64N(2); random.IntN(10) == 0 {
				key.Provider[0] = providerCount
			}
			stored, change.Additions = append(stored, key), append(change.Additions, Addition{Key: key, Lease: NoLease})
		}
		if x.Apply(&change); step%10 == 9 {
			x = &Index{}
			builder := NewBuilder(x, 0)
			for _, key := range stored {
				builder.AddOrphan(key)
			}
			builder.FinishEntries()
		}
		all, first := listKeys(x, nil, 0, math.MaxUint64), stored[random.IntN(len(stored))].Offset
		if len(all) != len(stored) {
			t.Fatalf("step %d: the index has %d entries, expected %d", step, len(all), len(stored))
		}
		for providerIndex := range byte(providerCount + 1) {
			provider := record.ProviderKey{providerIndex}
			expected := slices.DeleteFunc(slices.Clone(all), func(key Key) bool { return key.Provider != provider || key.Offset < first })
			if actual := listKeys(x, &provider, first, math.MaxUint64); !slices.Equal(actual, expected) {
				t.Fatalf("step %d: provider %d has %d entries from offset %x, expected %d", step, providerIndex, len(actual), first, len(expected))
			}
		}
		for hash := range x.providers.large {
			wasLarge[hash] = true
		}
	}
	if len(wasLarge) < providerCount || len(x.providers.large) > 2 {
		t.Errorf("%d providers were large and %d still are, expected at least %d and at most 2", len(wasLarge), len(x.providers.large), providerCount)
	}
}

func TestLargeProviderGetsTheLeasesOfItsLatestSerials(t *testing.T) {
	x, provider, getLease := &Index{}, record.ProviderKey{1}, func(expiry uint64) Lease { return Lease{Expiry: int64(expiry), Location: LocationRow} }
	for serial := range uint64(2 * minLargeCount) {
		key := Key{Offset: serial << 40, Provider: provider, Serial: serial}
		x.Apply(&Change{Additions: []Addition{{Key: key, Lease: getLease(0)}}})
		for first := serial + 1; first >= max(serial, 1); first-- { // ahead of the last entry, and then from it
			span := record.SerialRange{First: first, Last: math.MaxUint64}
			x.Apply(&Change{Leases: []LeaseChange{{provider, span, []Segment{{span, getLease(first)}}, &span.First}}})
		}
		if lease, _ := x.FindLease(key); lease != getLease(serial) {
			t.Fatalf("serial %d has the lease %+v, expected the expiry %d", serial, lease, serial)
		}
	}
	if len(x.providers.large) != 1 {
		t.Error("the provider is not large")
	}
}
