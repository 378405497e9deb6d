package schema_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// groupModel has the names of the groups of each multihash.
type groupModel map[string]map[string]bool

func listGroup(t *testing.T, catalog store.Catalog, name string) (members []string) {
	t.Helper()
	for serial, isFirst := uint64(0), true; isFirst || serial != 0; isFirst = false {
		part, next, err := catalog.ListGroup(name, serial, 7)
		storetest.RequireNoError(t, err)
		for _, multihash := range part {
			members = append(members, string(multihash))
		}
		serial = next
	}
	slices.Sort(members)
	return members
}

func (m groupModel) compare(t *testing.T, catalog store.Catalog, names []string) {
	t.Helper()
	var expectedSizes []store.GroupSize
	for _, name := range names {
		expected := slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(multihash string) bool { return !m[multihash][name] })
		if members := listGroup(t, catalog, name); !slices.Equal(members, expected) {
			t.Fatalf("group %q has %x, expected %x", name, members, expected)
		}
		if len(expected) > 0 {
			expectedSizes = append(expectedSizes, store.GroupSize{Name: name, Count: len(expected)})
		}
	}
	sizes, err := catalog.ListGroupSizes("", 1)
	if err == nil && len(sizes) > 0 {
		var rest []store.GroupSize
		rest, err = catalog.ListGroupSizes(sizes[0].Name, 10)
		sizes = append(sizes, rest...)
	}
	if err != nil || !slices.Equal(sizes, expectedSizes) || catalog.GetCount() != len(m) {
		t.Fatalf("the catalog has %d items and the groups %v, with error %v; expected %d and %v", catalog.GetCount(), sizes, err, len(m), expectedSizes)
	}
	for multihash, expected := range m {
		if found, err := catalog.GetGroupNames([][]byte{[]byte(multihash)}); err != nil || !slices.Equal(found[0], slices.Sorted(maps.Keys(expected))) {
			t.Fatalf("the groups of %x are %q, %v, expected %v", multihash, found, err, expected)
		}
	}
}

func TestGroupsMatchModel(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		random, open, model, names := rand.New(rand.NewPCG(1, 0)), b.newCatalogOpener(t), groupModel{}, []string{"", "a", "a b", "ab"}
		catalog := open()
		for step := range uint64(1500) {
			var multihashes [][]byte
			for range random.IntN(12) {
				multihashes = append(multihashes, newMultihashes(random.IntN(30))...)
			}
			name, isAll := names[random.IntN(len(names))], random.IntN(8) == 0
			editor := catalog.GetGroup(name)
			if isAll {
				name, editor = "", catalog
			}
			if random.IntN(5) < 2 {
				_, err := editor.Add(multihashes, 100*step+1, nil)
				storetest.RequireNoError(t, err)
				for _, multihash := range multihashes {
					if model[string(multihash)] == nil {
						model[string(multihash)] = map[string]bool{}
					}
					model[string(multihash)][name] = true
				}
				continue
			}
			previousCount := len(model)
			for _, multihash := range multihashes {
				if delete(model[string(multihash)], name); isAll || len(model[string(multihash)]) == 0 {
					delete(model, string(multihash))
				}
			}
			withdraw := func() (int, error) { return editor.RemoveAndWithdraw(multihashes, 100*step) }
			if step%2 == 0 {
				withdraw = func() (int, error) { return editor.Withdraw(multihashes, 1) }
			}
			if count, err := withdraw(); err != nil || count != previousCount-len(model) {
				t.Fatalf("the withdrawal from %q = %d, %v, expected %d", name, count, err, previousCount-len(model))
			}
			if step%200 == 0 {
				catalog = open()
			}
			model.compare(t, catalog, names[1:])
		}
	})
}

func TestBlockInManyGroupsStaysUntilTheLast(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		catalog, model, multihashes := b.newCatalogOpener(t)(), groupModel{}, newMultihashes(1, 2, 3)
		var names []string
		for index := range 100 {
			names = append(names, fmt.Sprintf("%03d", index))
			for attempt := range 2 {
				_, err := catalog.GetGroup(names[index]).Add(multihashes, uint64(10*index+5*attempt+1), nil)
				storetest.RequireNoError(t, err)
			}
		}
		for index, name := range slices.Backward(names) {
			// The second removal has nothing to do, and the rows of the middle item lie between the others'.
			for attempt := range 2 {
				count, err := catalog.GetGroup(name).Withdraw([][]byte{multihashes[0], multihashes[2]}, 0)
				if isLast := index == 0 && attempt == 0; err != nil || (count == 2) != isLast || (count == 0) == isLast {
					t.Fatalf("the withdrawal from group %s = %d, %v", name, count, err)
				}
			}
		}
		_, err := catalog.Remove(multihashes[1:2])
		storetest.RequireNoError(t, err)
		model.compare(t, catalog, nil)
	})
}
