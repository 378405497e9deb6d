package roster

import (
	"bytes"
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
)

func TestWaiverOfAServerOutlastsASnapshotAndEndsWithItsReturn(t *testing.T) {
	r := newRosterWithSuspects(t)
	apply := func(entry Entry) {
		t.Helper()
		entry.Base, entry.Epoch = r.GetEpoch(), r.GetEpoch()+1
		if err := r.Apply(&entry); err != nil {
			t.Fatal(err)
		}
	}
	waived := r.GetMembership(keyspace.BaseVersion).ListSuspects()[0].GetEndpoint()
	apply(Entry{Command: &policy.Command{Kind: policy.CommandWaiveServers, Sequence: r.GetCommandSequence() + 1, Selection: &policy.Selection{Servers: []identity.PeerID{waived.ID}}}})
	snapshot := r.Encode()
	r, err := Decode(r.parameters, snapshot)
	if err != nil || !bytes.Equal(r.Encode(), snapshot) {
		t.Fatalf("the snapshot does not decode to itself: %v", err)
	}
	m := r.GetMembership(keyspace.BaseVersion)
	if !m.FindServer(waived.ID).IsWaived() || m.GetSuspectCount() != 2 || m.ListSuspects()[0].IsWaived() {
		t.Errorf("after the waiver, IsWaived is %t with %d suspects, expected true and 2 that are not waived", m.FindServer(waived.ID).IsWaived(), m.GetSuspectCount())
	}
	apply(Entry{Changes: []Changes{{Keyspace: keyspace.BaseVersion, Joins: []Join{{Endpoint: waived, Incarnation: 1}}}}})
	if m.FindServer(waived.ID).IsWaived() {
		t.Error("the server is still waived after its return")
	}
}
