package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"reflect"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/store/memory"
)

var testHeader = Header{Network: identity.NetworkID{1}, Provider: identity.PeerID{2}, Time: 3, Addresses: [][]byte{{4, 127, 0, 0, 1}}, RecordLifetime: 5}

func writeBackup(t testing.TB, idCount int) []byte {
	t.Helper()
	catalog, multihashes := memory.NewCatalog(), make([][]byte, idCount)
	for index := range multihashes {
		multihashes[index] = []byte{0, 3, byte(index), byte(index >> 8), byte(index >> 16)}
	}
	_, err := catalog.GetGroup("pin").Add(multihashes, 1, []byte("state"))
	var file bytes.Buffer
	count, writeErr := Write(&file, testHeader, catalog)
	if err := errors.Join(err, writeErr); err != nil || count != idCount {
		t.Fatalf("Write = %d, %v, expected %d", count, err, idCount)
	}
	return file.Bytes()
}

func loadBackup(file []byte) (*memory.Catalog, Header, error) {
	catalog := memory.NewCatalog()
	header, err := Read(iotest.HalfReader(bytes.NewReader(file)), func(_ Header, snapshot *bufio.Reader) error { return catalog.LoadSnapshot(snapshot) })
	return catalog, header, err
}

func TestRestoredCatalogHasTheSameBackup(t *testing.T) {
	for _, idCount := range []int{0, 100_000} {
		file := writeBackup(t, idCount)
		catalog, header, err := loadBackup(file)
		var again bytes.Buffer
		if _, writeErr := Write(&again, header, catalog); err != nil || writeErr != nil || catalog.GetCount() != idCount || !reflect.DeepEqual(header, testHeader) || !bytes.Equal(again.Bytes(), file) {
			t.Errorf("a backup of %d ids gave %d ids, the header %+v and the errors %v and %v", idCount, catalog.GetCount(), header, err, writeErr)
		}
	}
}

func TestEveryCutAndEveryChangedByteIsInvalid(t *testing.T) {
	file := writeBackup(t, 3)
	for index := range file {
		changed := bytes.Clone(file)
		changed[index] ^= 0x10
		for _, damaged := range [][]byte{file[:index], changed, append(bytes.Clone(file), file[:index+1]...)} {
			_, _, loadErr := loadBackup(damaged)
			if _, checkErr := Read(bytes.NewReader(damaged), nil); !errors.Is(loadErr, ErrInvalid) || !errors.Is(checkErr, ErrInvalid) {
				t.Fatalf("damage at offset %d gave the errors %v and %v, expected ErrInvalid", index, loadErr, checkErr)
			}
		}
	}
}

// FuzzRead gives its input the right checksum, so that the rows are parsed.
func FuzzRead(f *testing.F) {
	file := writeBackup(f, 2)
	f.Add(file[len(magic) : len(file)-sha256.Size])
	f.Fuzz(func(t *testing.T, content []byte) {
		file := slices.Concat([]byte(magic), content)
		checksum := sha256.Sum256(file)
		catalog, header, err := loadBackup(append(file, checksum[:]...))
		if err != nil {
			return
		}
		var again bytes.Buffer
		if _, err = Write(&again, header, catalog); err == nil {
			_, _, err = loadBackup(again.Bytes())
		}
		if err != nil {
			t.Fatalf("a restored catalog has no valid backup: %v", err)
		}
	})
}
