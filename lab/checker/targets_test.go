package checker

import (
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/lab/history"
)

// The history has an announce at 10 s, a hit at 20 s, and at 40 s a fault with a failure of each kind.
func TestTargetsOfTheHistoryAreJudged(t *testing.T) {
	newRate := func(metric string, from, until float64) history.Targets {
		return history.Targets{Rates: []history.RateTarget{{Metric: metric, MinShare: 0.9, From: convertSeconds(from), Until: convertSeconds(until)}}}
	}
	for _, test := range []struct {
		targets history.Targets
		// expected is empty if the targets are met.
		expected string
	}{
		{newRate(metricFound, 0, 0), ""},
		{newRate(metricFound, 20, 40), ""},
		{newRate(metricFound, 20, 41), "found from 20s to 41s: 50.000% (1/2)"},
		{newRate(metricFound, 21, 40), "no calls"},
		{newRate(metricNotFound, 0, 40), ""},
		{newRate(metricNotFound, 0, 41), "(1/2)"},
		{newRate(metricStored, 0, 0), ""},
		{newRate(metricStored, 0, 41), "(1/4)"},
		{newRate(metricReplicated, 0, 40), ""},
		{newRate(metricReplicated, 0, 41), "(1/2)"},
		{history.Targets{Phases: []history.Phase{serveBoth}}, ""},
		{history.Targets{Phases: []history.Phase{serveBoth, preferNew}}, "the phases were [serve-both]"},
	} {
		b := newBuilder(serveBoth)
		b.add(5, history.Event{Targets: &test.targets})
		b.addAnnounce(10, stored)
		b.addHit(20, trackedExpiry)
		var replicas []history.Peer
		for peer := range history.Peer(replicaCount) {
			replicas = append(replicas, peer)
		}
		b.addHolders(20, v1, replicas...)
		b.addFault(39, 42, history.FaultSlowDisk, 0)
		b.addHolders(40, v1, replicas[1:]...)
		b.addLookup(40, v2, history.Unavailable)
		b.addLookup(40, v2, history.Unavailable).Content = absentContent
		b.add(41, history.Event{BulkAnnounce: &history.BulkAnnounce{Provider: providerPeer, Start: 40 * time.Second, UnconfirmedCount: 3}})
		b.addLookup(60, v2, history.NotFound).Content = absentContent
		report := checkFitHistory(t, b)
		if missed := strings.Join(report.MissedTargets, "\n"); report.Passed != (test.expected == "") || !strings.Contains(missed, test.expected) {
			t.Errorf("%+v: the missed targets are %q, expected %q", test.targets, missed, test.expected)
		}
	}
}

func TestTrafficThatSeveralMachinesSawIsSummed(t *testing.T) {
	for secondEnd, expectedCount := range map[float64]int{20: 1, 21: 0} {
		b := newBuilder(serveBoth)
		for _, end := range []float64{20, secondEnd} {
			b.add(end, history.Event{Traffic: &history.Traffic{Provider: providerPeer, Bin: time.Second, Requests: 6}})
		}
		if report := checkFitHistory(t, b); report.ViolationCount != expectedCount {
			t.Errorf("with the second sample at %v s, expected %d violations:\n%v", secondEnd, expectedCount, report)
		}
	}
}
