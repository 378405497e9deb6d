package disk

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func TestEveryFlippedBitOfATableFooterIsHarmlessOrDamage(t *testing.T) {
	t.Parallel()
	const footerSize = 53
	original := t.TempDir()
	records, err := OpenRecords(original, v2.Scheme{}, store.Quota{})
	storetest.RequireNoError(t, err)
	storetest.RequireNoError(t, errors.Join(putBatch(records, 0, 0), records.database.current.pebble.Flush(), records.Close()))
	name := filepath.Base(listFiles(t, original, "*.sst")[0])
	for bitIndex := range 8 * footerSize {
		fileSystem := vfs.NewMem()
		editFile(t, filepath.Join(original, name), func(data []byte) []byte { return flipBit(data, 8*(len(data)-footerSize)+bitIndex) })
		_, err := vfs.Clone(vfs.Default, fileSystem, original, "/records")
		storetest.RequireNoError(t, err)
		editFile(t, filepath.Join(original, name), func(data []byte) []byte { return flipBit(data, 8*(len(data)-footerSize)+bitIndex) })
		records, err := OpenRecordsOn(fileSystem, "/records", v2.Scheme{}, store.Quota{})
		if err == nil {
			requireConsistentCounts(t, records)
			err = records.Close()
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			t.Errorf("with bit %d of the footer flipped, opening returned %v, expected ErrDamaged", bitIndex, err)
		}
	}
}

func flipBit(data []byte, bitIndex int) []byte {
	data[bitIndex/8] ^= 1 << (bitIndex % 8)
	return data
}

const salvageItemCount, withdrawnCount, loggedCount = 3000, 1000, 10

func newMultihashes(first, end int) (multihashes [][]byte) {
	for index := first; index < end; index++ {
		multihashes = append(multihashes, storetest.NewItem(storetest.NewPeerID(0), 0, index).Multihash)
	}
	return multihashes
}

// writeCatalogWithTwoTables returns a catalog without a watermark. Its first table has
// additions, its second one removals of some of them, and its log more additions.
func writeCatalogWithTwoTables(t *testing.T) string {
	directory := t.TempDir()
	catalog, err := OpenCatalog(directory)
	storetest.RequireNoError(t, err)
	_, err = catalog.Add(newMultihashes(0, salvageItemCount), 1, []byte("first"))
	storetest.RequireNoError(t, errors.Join(err, catalog.database.opened.current.pebble.Flush()))
	_, err = catalog.Remove(newMultihashes(0, withdrawnCount))
	storetest.RequireNoError(t, errors.Join(err, catalog.database.opened.current.pebble.Flush()))
	_, err = catalog.Add(newMultihashes(salvageItemCount, salvageItemCount+loggedCount), salvageItemCount+1, []byte("last"))
	storetest.RequireNoError(t, errors.Join(err, catalog.Close(), os.Remove(filepath.Join(directory, WatermarkName))))
	storetest.RequireNoError(t, os.WriteFile(filepath.Join(directory, "owner.state"), []byte("owner"), 0o600))
	return directory
}

// requireSalvagedItems expects exactly the items that were not withdrawn, in a catalog that works.
func requireSalvagedItems(t *testing.T, directory string) {
	t.Helper()
	catalog, err := OpenCatalog(directory)
	storetest.RequireNoError(t, err)
	defer catalog.Close()
	serials, err := catalog.Get(newMultihashes(0, salvageItemCount+loggedCount))
	storetest.RequireNoError(t, err)
	for index, serial := range serials {
		if isWithdrawn := index < withdrawnCount; isWithdrawn && serial != 0 || !isWithdrawn && serial != uint64(index+1) {
			t.Fatalf("item %d has serial %d", index, serial)
		}
	}
	_, err = catalog.UpdateIndex(v2.Scheme{})
	storetest.RequireNoError(t, err)
	const expectedCount = salvageItemCount + loggedCount - withdrawnCount
	scannedCount := 0
	visit := func(uint64, store.Provided) bool { scannedCount++; return true }
	storetest.RequireNoError(t, errors.Join(catalog.Scan(v1.Scheme{}, 0, visit), catalog.Scan(v2.Scheme{}, 0, visit)))
	state, err := catalog.LoadState()
	owner, _ := os.ReadFile(filepath.Join(directory, "owner.state"))
	if err != nil || string(state) != "last" || string(owner) != "owner" || scannedCount != 2*expectedCount || catalog.GetCount() != expectedCount {
		t.Fatalf("the catalog has the state %q (%v), the owner %q, %d items and %d index rows, expected %d items", state, err, owner, catalog.GetCount(), scannedCount, expectedCount)
	}
}

func TestCatalogWithoutWatermarkKeepsEveryItemAroundACorruptBlock(t *testing.T) {
	t.Parallel()
	original := writeCatalogWithTwoTables(t)
	for tableIndex, path := range listFiles(t, original, "*.sst") {
		for percent := 0; percent < 95; percent += 10 {
			t.Run(fmt.Sprintf("table %d at %d%%", tableIndex, percent), func(t *testing.T) {
				directory := copyDirectory(t, original)
				editFile(t, filepath.Join(directory, filepath.Base(path)), func(data []byte) []byte { return flipBit(data, 8*len(data)*percent/100) })
				requireSalvagedItems(t, directory)
				requireSalvagedItems(t, directory)
				listFiles(t, directory+damagedSuffix, "*.sst")
			})
		}
	}
}

func TestCatalogWithoutWatermarkSurvivesTheLossOfItsManifest(t *testing.T) {
	directory := copyDirectory(t, writeCatalogWithTwoTables(t))
	for _, path := range listFiles(t, directory, "MANIFEST-*") {
		storetest.RequireNoError(t, os.Remove(path))
	}
	requireSalvagedItems(t, directory)
}

func TestSalvageResumesBetweenItsRenames(t *testing.T) {
	directory := copyDirectory(t, writeCatalogWithTwoTables(t))
	storetest.RequireNoError(t, os.Rename(directory, directory+".salvaged"))
	requireSalvagedItems(t, directory)
}

func TestIntactCatalogWithoutWatermarkIsNotSalvaged(t *testing.T) {
	directory := copyDirectory(t, writeCatalogWithTwoTables(t))
	requireSalvagedItems(t, directory)
	if _, err := os.Stat(directory + damagedSuffix); err == nil {
		t.Error("the catalog was moved aside")
	}
}

func TestCatalogWithoutWatermarkKeepsItsItemsIfAFileWithoutRowsIsDamaged(t *testing.T) {
	t.Parallel()
	original := writeCatalogWithTwoTables(t)
	for _, path := range append(listFiles(t, original, "MANIFEST-*"), listFiles(t, original, "OPTIONS-*")...) {
		for percent := 0; percent < 100; percent += 5 {
			t.Run(fmt.Sprintf("%s cut at %d%%", filepath.Base(path), percent), func(t *testing.T) {
				directory := copyDirectory(t, original)
				editFile(t, filepath.Join(directory, filepath.Base(path)), func(data []byte) []byte { return data[:len(data)*percent/100] })
				requireSalvagedItems(t, directory)
			})
		}
	}
}

func TestDamagedOptionsFileIsIgnored(t *testing.T) {
	directory := writeStoreWithTwoLogs(t)
	editFile(t, listFiles(t, directory, "OPTIONS-*")[0], func(data []byte) []byte { return data[:bytes.Index(data, []byte("wayfern"))+3] })
	if state, count, damage, err := recoverAndRead(directory); err != nil || damage != nil || state == nil || count != fixtureBatchCount*batchSize {
		t.Fatalf("the store has %d records and the state %q, with damage %v and error %v", count, state, damage, err)
	}
}

func TestCatalogWithoutWatermarkKeepsTheBatchesAroundDamageInItsLog(t *testing.T) {
	t.Parallel()
	const batchCount, itemsPerBatch = 10, 400 // so that a batch spans blocks of the log
	original := t.TempDir()
	catalog, err := OpenCatalog(original)
	storetest.RequireNoError(t, err)
	for first := 0; first < batchCount*itemsPerBatch; first += itemsPerBatch {
		_, err := catalog.Add(newMultihashes(first, first+itemsPerBatch), uint64(first+1), []byte("state"))
		storetest.RequireNoError(t, err)
	}
	storetest.RequireNoError(t, errors.Join(catalog.Close(), os.Remove(filepath.Join(original, WatermarkName))))
	for percent := 0; percent < 100; percent += 3 {
		directory := copyDirectory(t, original)
		editFile(t, listFiles(t, directory, "*.log")[0], func(data []byte) []byte { return flipBit(data, 8*len(data)*percent/100) })
		catalog, err := OpenCatalog(directory)
		storetest.RequireNoError(t, err)
		if catalog.Damage == nil || catalog.GetCount() < (batchCount-1)*itemsPerBatch {
			t.Errorf("after damage at %d%% the catalog has %d items and reports %v, expected all batches but one and the damage", percent, catalog.GetCount(), catalog.Damage)
		}
		storetest.RequireNoError(t, catalog.Close())
	}
}

func TestBatchThatIsCutAnywhereGivesItsCompleteMutations(t *testing.T) {
	var batch pebble.Batch
	storetest.RequireNoError(t, errors.Join(batch.Set([]byte("a"), make([]byte, 200), nil), batch.Delete([]byte("b"), nil), batch.SingleDelete([]byte("c"), nil)))
	keys := ""
	for length := range len(batch.Repr()) + 1 {
		keys = ""
		storetest.RequireNoError(t, visitBatch(batch.Repr()[:length:length], func(mutation kv.Mutation, _ uint64) error {
			if keys += string(mutation.Key); mutation.IsDeletion != (keys != "a") || !mutation.IsDeletion && len(mutation.Value) != 200 {
				t.Errorf("%d bytes gave the mutation %+v", length, mutation)
			}
			return nil
		}))
	}
	if keys != "abc" {
		t.Errorf("the whole batch gave the keys %q, expected abc", keys)
	}
}
