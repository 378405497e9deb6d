package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// writeCatalogWithGroups returns a catalog without a watermark, and the groups of each of its 4,000 items.
// Its first tables have additions, its later ones removals from the group "a", and its log a pending withdrawal.
func writeCatalogWithGroups(t *testing.T) (directory string, groupNames [][]string) {
	directory = t.TempDir()
	catalog, err := OpenCatalog(directory)
	storetest.RequireNoError(t, err)
	_, errA := catalog.GetGroup("a").Add(newMultihashes(0, 3000), 1, []byte("state"))
	_, errB := catalog.GetGroup("b").Add(newMultihashes(1000, 4001), 3001, []byte("state"))
	_, errUnnamed := catalog.Add(newMultihashes(3500, 4000), 4002, []byte("state"))
	storetest.RequireNoError(t, errors.Join(errA, errB, errUnnamed, catalog.database.opened.current.pebble.Flush()))
	_, err = catalog.GetGroup("a").Withdraw(newMultihashes(500, 2000), 0)
	storetest.RequireNoError(t, errors.Join(err, catalog.database.opened.current.pebble.Flush()))
	_, err = catalog.RemoveAndWithdraw(newMultihashes(4000, 4001), 4002)
	storetest.RequireNoError(t, errors.Join(err, catalog.Close(), os.Remove(filepath.Join(directory, WatermarkName))))
	for _, names := range [][]string{{"a"}, nil, {"b"}, {"b"}, {"a", "b"}, {"a", "b"}, {"b"}, {"", "b"}} {
		groupNames = append(groupNames, slices.Repeat([][]string{names}, 500)...)
	}
	return directory, groupNames
}

// requireSalvagedGroups expects exactly the named groups of expected. An item may have gained the unnamed group if mayGainUnnamed.
func requireSalvagedGroups(t *testing.T, directory string, expected [][]string, mayGainUnnamed bool) {
	t.Helper()
	catalog, err := OpenCatalog(directory)
	storetest.RequireNoError(t, err)
	defer catalog.Close()
	actual, err := catalog.GetGroupNames(newMultihashes(0, len(expected)))
	storetest.RequireNoError(t, err)
	for index, names := range actual {
		hasGainedUnnamed := len(expected[index]) > 0 && slices.Equal(names, append([]string{""}, expected[index]...))
		if !slices.Equal(names, expected[index]) && (!mayGainUnnamed || !hasGainedUnnamed) {
			t.Fatalf("item %d has the groups %q, expected %q", index, names, expected[index])
		}
	}
	sizes, errSizes := catalog.ListGroupSizes("", 10)
	multihashes, _, errMembers := catalog.ListGroup("a", 0, len(expected))
	withdrawals, errWithdrawals := catalog.ListPendingWithdrawals(0, 10)
	storetest.RequireNoError(t, errors.Join(errSizes, errMembers, errWithdrawals))
	expectedSizes := []store.GroupSize{{Name: "a", Count: 1500}, {Name: "b", Count: 3000}}
	if catalog.Damage == nil || !slices.Equal(sizes, expectedSizes) || len(multihashes) != 1500 || len(withdrawals) != 1 {
		t.Fatalf("the catalog has the damage %v, the sizes %v, %d items in group a and %d pending withdrawals, expected damage, %v, 1500 and 1",
			catalog.Damage, sizes, len(multihashes), len(withdrawals), expectedSizes)
	}
}

func TestSalvageKeepsGroupsAndPendingWithdrawals(t *testing.T) {
	t.Parallel()
	original, groupNames := writeCatalogWithGroups(t)
	t.Run("lost manifest", func(t *testing.T) {
		directory := copyDirectory(t, original)
		for _, path := range listFiles(t, directory, "MANIFEST-*") {
			storetest.RequireNoError(t, os.Remove(path))
		}
		requireSalvagedGroups(t, directory, groupNames, false)
	})
	for tableIndex, path := range listFiles(t, original, "*.sst") {
		for percent := 0; percent < 70; percent += 10 {
			t.Run(fmt.Sprintf("table %d at %d%%", tableIndex, percent), func(t *testing.T) {
				directory := copyDirectory(t, original)
				editFile(t, filepath.Join(directory, filepath.Base(path)), func(data []byte) []byte { return flipBit(data, 8*len(data)*percent/100) })
				requireSalvagedGroups(t, directory, groupNames, true)
			})
		}
	}
}
