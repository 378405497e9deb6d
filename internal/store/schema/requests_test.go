package schema_test

import (
	"reflect"
	"slices"
	"testing"

	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func TestEachSerialKeepsItsLastRequest(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		open := b.newCatalogOpener(t)
		catalog := open()
		_, err := catalog.Add([][]byte{{0, 1, 1}, {0, 1, 2}, {0, 1, 3}, {0, 1, 4}, {0, 1, 5}}, 1021, nil)
		storetest.RequireNoError(t, err)
		storetest.RequireNoError(t, catalog.AddRequests([]uint64{1024, 1021, 1022}, 70))
		storetest.RequireNoError(t, catalog.AddRequests([]uint64{1022}, 90))
		storetest.RequireNoError(t, catalog.AddRequests([]uint64{1023}, 90))
		sequences, err := open().GetRequests([]uint64{1021, 1022, 1023, 1024, 1025})
		if expected := []uint64{70, 90, 90, 70, 0}; err != nil || !slices.Equal(sequences, expected) {
			t.Errorf("GetRequests returned %v and %v, expected %v", sequences, err, expected)
		}
	})
}

func TestReplaceSerialsKeepsGroupsAndIndexes(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		open, multihashes := b.newCatalogOpener(t), [][]byte{{0, 1, 1}, {0, 1, 2}, {0, 1, 3}}
		catalog := open()
		_, err := catalog.Add(multihashes, 5, nil)
		storetest.RequireNoError(t, err)
		_, err = catalog.GetGroup("site").Add(multihashes[:1], 8, nil)
		storetest.RequireNoError(t, err)
		_, err = catalog.UpdateIndex(v2.Scheme{})
		storetest.RequireNoError(t, err)
		replaced := []store.Provided{{Multihash: multihashes[0], Serial: 5}, {Multihash: multihashes[2], Serial: 7}}
		storetest.RequireNoError(t, catalog.ReplaceSerials(replaced, 20, nil))

		catalog = open()
		expectEqual := func(name string, actual any, err error, expected any) {
			t.Helper()
			if err != nil || !reflect.DeepEqual(actual, expected) {
				t.Errorf("%s returned %+v and %v, expected %+v", name, actual, err, expected)
			}
		}
		serials, err := catalog.Get(multihashes)
		expectEqual("Get", serials, err, []uint64{20, 6, 21})
		names, err := catalog.GetGroupNames(multihashes)
		expectEqual("GetGroupNames", names, err, [][]string{{"", "site"}, {""}, {""}})
		sizes, err := catalog.ListGroupSizes("", 9)
		expectEqual("ListGroupSizes", sizes, err, []store.GroupSize{{Name: "site", Count: 1}})
		pending, err := catalog.ListPendingWithdrawals(0, 9)
		expectEqual("ListPendingWithdrawals", pending, err, []store.PendingWithdrawal{{Provided: replaced[0]}, {Provided: replaced[1]}})
		_, err = catalog.UpdateIndex(v2.Scheme{})
		storetest.RequireNoError(t, err)
		serials = nil
		err = catalog.Scan(v2.Scheme{}, 0, func(_ uint64, item store.Provided) bool { serials = append(serials, item.Serial); return true })
		expectEqual("Scan", slices.Sorted(slices.Values(serials)), err, []uint64{6, 20, 21})
	})
}
