package roster

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// newRosterWithSuspects returns 20 servers in v1, of which the first 3 are suspects.
func newRosterWithSuspects(t *testing.T) *Roster {
	l := &testLeader{t: t, roster: New(new(config.NewProductionParameters()))}
	l.addServers(0, 20)
	l.commitChanges(Changes{Expiries: listTestIDs(0, 3), Suspects: listTestIDs(0, 3)})
	return l.roster
}

func TestHoldLastsAHorizonWhileEveryKeyspaceChanges(t *testing.T) {
	r := newRosterWithSuspects(t)
	start := r.GetEpoch()
	for r.GetMembership(keyspace.BaseVersion).GetSuspectCount() == 3 && r.GetEpoch().Since(start) < 2*r.parameters.GetHorizon() {
		entry := &Entry{Base: r.GetEpoch(), Epoch: r.GetEpoch() + 60_000}
		for _, m := range r.GetMemberships() {
			entry.Changes = append(entry.Changes, Changes{Keyspace: m.GetVersion(), Counters: []CounterIncrement{{Number: 20, Increment: 1}}})
		}
		r.RenewHolds(entry, Reports{})
		applyEncoded(t, r, entry)
	}
	if duration, horizon := r.GetEpoch().Since(start), r.parameters.GetHorizon(); duration < horizon || duration > horizon+2*time.Minute {
		t.Errorf("the hold lasted %v, expected %v", duration, horizon)
	}
}

// Stored logs renew a hold by listing, expiring and suspecting its server in one entry.
func TestStoredRenewalProlongsAHold(t *testing.T) {
	r := newRosterWithSuspects(t)
	for range 5 {
		applyEncoded(t, r, &Entry{Base: r.GetEpoch(), Epoch: r.GetEpoch() + 1800_000, Changes: []Changes{
			{Keyspace: keyspace.BaseVersion, Joins: []Join{{Endpoint: newTestEndpoint(0, 1), Incarnation: 1}}},
			{Keyspace: keyspace.BaseVersion, Expiries: listTestIDs(0, 1), Suspects: listTestIDs(0, 1)},
		}})
	}
	if m := r.GetMembership(keyspace.BaseVersion); m.GetSuspectCount() != 1 || m.GetMemberCount() != 17 {
		t.Errorf("got %d suspects and %d members, expected 1 and 17", m.GetSuspectCount(), m.GetMemberCount())
	}
}
