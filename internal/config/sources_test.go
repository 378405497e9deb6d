package config

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
)

func TestConcurrentFirstStartsAgreeOnOneKeyAndLeaveNoOtherFile(t *testing.T) {
	for range 20 {
		directory := t.TempDir()
		if err := os.WriteFile(filepath.Join(directory, temporaryKeyPrefix+"of a crash"), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		var ids [4]identity.PeerID
		var starts sync.WaitGroup
		for index := range ids {
			starts.Go(func() {
				createErr := CreateKeyUnlessPresent(directory)
				key, err := LoadKey(filepath.Join(directory, KeyFileName))
				if createErr != nil || err != nil {
					t.Errorf("the creation ends with %v, and the load with %v", createErr, err)
					return
				}
				ids[index] = key.ID()
			})
		}
		starts.Wait()
		if entries, err := os.ReadDir(directory); err != nil || len(entries) != 1 || ids != [4]identity.PeerID{ids[0], ids[0], ids[0], ids[0]} {
			t.Fatalf("the keys are %v and the files %v, with error %v", ids, entries, err)
		}
	}
}
