package peer

import (
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/store/memory"
)

func TestStateIsSyncedOnlyWithANewRevisionOrNetwork(t *testing.T) {
	network, revisions := &config.Network{ID: identity.NetworkID{1}}, &config.Revisions{{Sequence: 1}}
	for name, test := range map[string]struct {
		saved             savedState
		sequences         []uint64
		expectedSyncCount uint64
	}{
		"first start":     {savedState{}, []uint64{0, 0, 1, 1}, 2},
		"restart":         {savedState{network: &savedNetworkID{1}, revisions: revisions}, []uint64{1, 1, 2, 2}, 1},
		"another network": {savedState{network: &savedNetworkID{2}, revisions: revisions}, []uint64{1, 1}, 1},
	} {
		cache := memory.NewState()
		writer := newStateWriter(cache, &test.saved, network)
		for index, sequence := range test.sequences {
			writer.sequence = sequence
			err := writer.SaveState([]byte{byte(index)})
			if state, _ := cache.LoadState(); err != nil || len(state) != 1 || int(state[0]) != index {
				t.Errorf("%s: save %d left the state %v with error %v", name, index, state, err)
			}
		}
		if count := cache.GetCommitCount(); count != test.expectedSyncCount {
			t.Errorf("%s: %d saves were synced, expected %d", name, count, test.expectedSyncCount)
		}
	}
}
