package checker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/lab/history"
)

// addAbsentFailure adds an UNAVAILABLE lookup of absent content whose key is at position key.
func (b *builder) addAbsentFailure(at float64, key int) *history.Lookup {
	call := b.addLookup(at, v2, history.Unavailable)
	call.Content, call.Positions = absentContent, []string{fmt.Sprintf("%064x", key)}
	return call
}

func (b *builder) addCrash(at float64, peers ...history.Peer) {
	b.addFault(at, at, history.FaultCrash, peers...)
	b.addStops(at, peers...)
}

// addStaggeredSplit cuts off the first holder of addRecord at firstStart and the others at laterStart, until 40 s.
func (b *builder) addStaggeredSplit(firstStart, laterStart float64) {
	b.addFault(firstStart, 40, history.FaultPartition, 0)
	b.addFault(laterStart, 40, history.FaultPartition, 1, 2)
}

// addDeclaration ends the hold of the servers that were lost until at.
func (b *builder) addDeclaration(at float64) { b.addCommand(at, history.CommandDeclareCrash) }

func TestHoldExcusesOnlyCoveredKeysAfterAnInjectedFault(t *testing.T) {
	const coveredKey, distantKey = 0, 31 // servers 0 to 2 are not among the 20 closest to distantKey
	crash := func(b *builder) { b.addCrash(20, 0, 1, 2) }
	for _, test := range []struct {
		name      string
		inject    func(*builder)
		at        float64
		key       int
		isExcused bool
	}{
		{"a covered key", crash, 60, coveredKey, true},
		{"another key", crash, 60, distantKey, false},
		{"after the write grace", crash, 110, coveredKey, true},
		{"after the horizon", crash, 140, coveredKey, false},
		{"no fault", func(*builder) {}, 60, coveredKey, false},
		{"churn without a fault", func(b *builder) { b.addStops(20, 0, 1, 2) }, 60, coveredKey, false},
		{"two lost replicas", func(b *builder) { b.addCrash(20, 0, 1) }, 60, coveredKey, false},
		{"churn during the fault", func(b *builder) { b.addCrash(20, 0, 1); b.addStops(22, 2) }, 60, coveredKey, true},
		{"churn after the fault", func(b *builder) { b.addCrash(20, 0, 1); b.addStops(40, 2) }, 60, coveredKey, false},
		{"a fault long before the hold", func(b *builder) { b.addCrash(5, 0, 1, 2) }, 60, coveredKey, false},
		{"a healed split", func(b *builder) { b.addSplit(20, 30, 0, 1, 2) }, 60, coveredKey, false},
		{"a replica that returned", func(b *builder) { crash(b); b.addServerStart(40, 0, v2, history.DiskKept) }, 60, coveredKey, false},
		{"a replica that is rejoining", func(b *builder) { crash(b); b.addServerStart(59, 0, v2, history.DiskKept) }, 60, coveredKey, true},
		{"an ended hold", func(b *builder) { crash(b); b.add(50, history.Event{HoldEnd: &history.Hold{}}) }, 60, coveredKey, false},
	} {
		b := newBuilder(serveBoth)
		b.header.WriteGrace, b.header.RecordLifetime = 20*time.Second, 73*time.Second // H is 100 s
		test.inject(b)
		b.add(24, history.Event{HoldStart: &history.Hold{}})
		b.addAbsentFailure(test.at, test.key)
		b.addLookup(200, v2, history.NotFound).Content = absentContent
		report := Check(b.events)
		assertEqual(t, "verdict with "+test.name, report.Passed, test.isExcused)
		assertEqual(t, "whole-run share with "+test.name, report.WholeRun.AllLookups, Rate{3, 2, 2.0 / 3})
	}
}

func TestHoldExcusesNoStoredLookupAndNoAnnounce(t *testing.T) {
	b := newBuilder(serveBoth)
	b.addAnnounce(10, stored)
	b.addCrash(20, 0, 1, 2)
	b.add(24, history.Event{HoldStart: &history.Hold{}})
	b.addAbsentFailure(60, 0).Content = trackedContent
	b.addAnnounce(70, unconfirmed)
	report := Check(b.events)
	assertEqual(t, "rates inside faults", report.InsideFaults, Rates{})
	assertEqual(t, "second line", strings.Split(report.String(), "\n")[1],
		"whole run: 50.000% (1/2) of lookups answered correctly, 50.000% (1/2) of announces STORED")
}
