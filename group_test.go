package wayfern_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern"
	"github.com/wayfern/wayfern/internal/backup/backuptest"
	"github.com/wayfern/wayfern/internal/node/nodetest"
)

func provideInGroup(t *testing.T, peer *wayfern.Peer, name string, ids []cid.Cid) *wayfern.Group {
	t.Helper()
	group, err := peer.GetGroup(name)
	if err == nil {
		_, err = group.ProvideStream(t.Context(), streamCIDs(ids, nil), nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	return group
}

func expectProvided(t *testing.T, peer *wayfern.Peer, expected []cid.Cid) {
	t.Helper()
	count := 0
	for id, err := range peer.ListProvided(t.Context()) {
		if count++; err != nil || !slices.ContainsFunc(expected, func(other cid.Cid) bool { return bytes.Equal(other.Hash(), id.Hash()) }) {
			t.Fatalf("the peer provides %v with error %v, expected only %v", id, err, expected)
		}
	}
	if count != len(expected) {
		t.Fatalf("the peer provides %d ids, expected %d", count, len(expected))
	}
}

func TestReplacementsStayWithinTheirGroups(t *testing.T) {
	t.Parallel()
	peer, ids := startPeer(t, wayfern.Config{NetworkFile: nodetest.StartForTest(t).File}), newNumberedCIDs("group", 6)
	if _, err := peer.Provide(t.Context(), ids[0], ids[1]); err != nil {
		t.Fatal(err)
	}
	first, second := provideInGroup(t, peer, "first", ids[1:4]), provideInGroup(t, peer, "second", ids[3:5])
	expectCount := func(expected int) func(int, error) {
		return func(count int, err error) {
			t.Helper()
			if err != nil || count != expected {
				t.Fatalf("withdrew %d ids with error %v, expected %d", count, err, expected)
			}
		}
	}
	_, count, err := first.ReplaceProvided(t.Context(), streamCIDs(ids[4:5], nil), nil)
	expectCount(1)(count, err)
	expectProvided(t, peer, []cid.Cid{ids[0], ids[1], ids[3], ids[4]})
	_, count, err = peer.ReplaceProvided(t.Context(), streamCIDs(ids[5:], nil), nil)
	expectCount(2)(count, err)
	expectCount(1)(second.WithdrawAll(t.Context()))
	expectCount(0)(second.WithdrawAll(t.Context()))
	expectCount(0)(first.Withdraw(t.Context(), ids[5]))
	expectProvided(t, peer, ids[4:])
	expectCount(1)(peer.Withdraw(t.Context(), ids[4]))
	for size, err := range peer.ListGroups(t.Context()) {
		t.Errorf("the group %v remains, with error %v", size, err)
	}
	if _, err := peer.GetGroup(""); !errors.Is(err, wayfern.ErrInvalidGroupName) {
		t.Errorf("GetGroup of an empty name = %v, expected ErrInvalidGroupName", err)
	}
}

// ageBackup returns file as if it had been written a year earlier.
func ageBackup(t *testing.T, file []byte) *bytes.Reader {
	t.Helper()
	return bytes.NewReader(backuptest.EditHeader(t, file, backuptest.BackdateByAYear))
}

func TestRestoreOfAnOldBackupOmitsIDsWithoutARecord(t *testing.T) {
	t.Parallel()
	c := wayfern.Config{NetworkFile: nodetest.StartForTest(t).File, DataDirectory: t.TempDir(), Listen: loopback}
	peer, other, ids := startPeer(t, c), startPeer(t, wayfern.Config{NetworkFile: c.NetworkFile}), newNumberedCIDs("backup", 4)
	takeBackup := func() []byte {
		var file bytes.Buffer
		if _, err := peer.WriteBackup(t.Context(), &file); err != nil {
			t.Fatal(err)
		}
		return file.Bytes()
	}
	provideInGroup(t, peer, "pin", ids[:2])
	onlyWithdrawn := takeBackup()
	provideInGroup(t, peer, "pin", ids[2:])
	file := takeBackup()
	provideInGroup(t, other, "pin", ids[:1])
	if _, err := peer.Withdraw(t.Context(), ids[:2]...); err != nil {
		t.Fatal(err)
	}
	for _, id := range ids[:2] {
		for result := (wayfern.FindResult{Providers: []wayfern.Provider{{ID: peer.ID()}}}); slices.ContainsFunc(result.Providers, func(p wayfern.Provider) bool { return p.ID == peer.ID() }); {
			time.Sleep(50 * time.Millisecond)
			result, _ = other.Find(t.Context(), id, nil)
		}
	}
	if err := peer.Close(); err != nil {
		t.Fatal(err)
	}
	expectRefusal := func(c wayfern.Config, input *bytes.Reader, expected error) {
		t.Helper()
		if _, err := wayfern.RestoreCatalog(t.Context(), c, input, nil); !errors.Is(err, expected) {
			t.Fatalf("RestoreCatalog = %v, expected %v", err, expected)
		}
	}
	expectRefusal(c, bytes.NewReader(file), wayfern.ErrRestoreRefused)
	if err := os.RemoveAll(filepath.Join(c.DataDirectory, "catalog")); err != nil {
		t.Fatal(err)
	}
	for _, key := range []ed25519.PrivateKey{nil, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))} {
		directory := t.TempDir()
		expectRefusal(wayfern.Config{NetworkFile: c.NetworkFile, DataDirectory: directory, PrivateKey: key}, bytes.NewReader(file), wayfern.ErrRestoreRefused)
		if entries, _ := os.ReadDir(directory); len(entries) > 0 {
			t.Errorf("a restore without the peer's key has left %v", entries)
		}
	}
	expectRefusal(c, bytes.NewReader(file[:len(file)-1]), wayfern.ErrInvalidBackup)
	expectRefusal(c, ageBackup(t, onlyWithdrawn), wayfern.ErrRestoreRefused)
	omittedCount := 0
	result, err := wayfern.RestoreCatalog(t.Context(), c, ageBackup(t, file), &wayfern.RestoreOptions{OnOmit: func(cid.Cid) error { omittedCount++; return nil }})
	if err != nil || result.RestoredCount != 2 || result.OmittedCount != 2 || omittedCount != 2 {
		t.Fatalf("RestoreCatalog = %+v, %v after %d omissions, expected 2 of each", result, err, omittedCount)
	}
	expectProvided(t, startPeer(t, c), ids[2:])
}
