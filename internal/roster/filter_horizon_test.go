package roster

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// runUntilFilterHorizon commits an epoch every 10 minutes until the filter horizon reaches epoch, for at most maxDuration.
func runUntilFilterHorizon(t *testing.T, r *Roster, epoch view.Epoch, maxDuration time.Duration) (duration time.Duration) {
	start := r.GetEpoch()
	for r.GetFilterHorizon() < epoch && r.GetEpoch().Since(start) < maxDuration {
		entry := &Entry{Base: r.GetEpoch(), Epoch: r.GetEpoch() + 600_000}
		r.RenewHolds(entry, Reports{})
		applyEncoded(t, r, entry)
	}
	return r.GetEpoch().Since(start)
}

func TestFilterHorizonFollowsTheLastDeadlineOfAHold(t *testing.T) {
	r := newRosterWithSuspects(t)
	expected := r.parameters.GetHorizon() + r.parameters.GetRetention() + 4*r.parameters.ClockTolerance
	if duration := runUntilFilterHorizon(t, r, r.GetEpoch(), 2*expected); duration <= expected || duration > expected+time.Hour {
		t.Errorf("the filter horizon passed the removal after %v, expected %v", duration, expected)
	}
}

func TestFilterHorizonWaitsForACutOffMajority(t *testing.T) {
	l := &testLeader{t: t, roster: New(new(config.NewProductionParameters()))}
	l.addServers(0, 20)
	l.commitChanges(Changes{Expiries: listTestIDs(0, 11), Suspects: listTestIDs(0, 11)})
	r, removalEpoch := l.roster, l.roster.GetEpoch()
	if duration := runUntilFilterHorizon(t, r, removalEpoch, 5*r.parameters.GetRetention()); r.GetFilterHorizon() >= removalEpoch {
		t.Fatalf("the filter horizon passed the removal after %v, with %d suspects", duration, r.GetMembership(keyspace.BaseVersion).GetSuspectCount())
	}
	l.addServers(0, 11)
	restored, err := Decode(r.parameters, r.Encode())
	if err != nil {
		t.Fatal(err)
	}
	retention := r.parameters.GetRetention()
	if duration := runUntilFilterHorizon(t, restored, removalEpoch, 2*retention); duration <= retention || duration >= 2*retention {
		t.Errorf("the filter horizon passed the removal %v after the return, expected between %v and twice that", duration, retention)
	}
}

func TestFilterHorizonKeepsTheRetentionOfAnEarlierLifetime(t *testing.T) {
	file := &config.Network{Parameters: config.NewProductionParameters()}
	r := New(&file.Parameters)
	commit := func(step *Reconfiguration) {
		applyEncoded(t, r, &Entry{Base: r.GetEpoch(), Epoch: r.GetEpoch() + 1000, Reconfiguration: step})
	}
	commit(&Reconfiguration{Proposal: config.NewFirstRevision(file)})
	commit(&Reconfiguration{})
	epoch, next := r.GetEpoch(), r.GetRevisions().GetLatest().NewSuccessor()
	next.Parameters = append(next.Parameters, config.Parameter{Key: "record_lifetime", Value: "24h"})
	commit(&Reconfiguration{Proposal: next})
	commit(&Reconfiguration{})
	expected := file.GetHorizon() + file.GetRetention()
	if duration := runUntilFilterHorizon(t, r, epoch, 2*expected); duration <= expected || duration > expected+time.Hour || r.parameters.RecordLifetime != 24*time.Hour {
		t.Errorf("with a lifetime of %v the filter horizon passed the revision after %v, expected 24h and %v", r.parameters.RecordLifetime, duration, expected)
	}
}
