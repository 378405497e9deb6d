// Package checker judges a history against Wayfern's seven promises. It is
// written from the promises alone and imports nothing from the implementation.
//
// An answer is a violation only if it is wrong under every ordering and clock
// offset that the history permits. What obliges the network (a confirmation, an
// installed policy) counts only if it precedes the whole call. What permits an
// answer (an announce, a signed lease, an issued policy) counts if it precedes
// the end of the call. The [Rule] constants list the violations.
package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayfern/wayfern/lab/history"
)

const (
	replicaCount    = 20    // promise 1: the closest live servers that count
	storedThreshold = 3     // promise 1: the holders among them that make a record stored
	successTarget   = 0.999 // the required success rate outside faults
	// gateTolerance is the census error allowed around a gate, as a share.
	gateTolerance = 0.02
)

// Option overrides a setting of the history's header.
type Option func(*history.Header)

// WithRecoveryAllowance sets how long after a fault's end calls still count as
// inside the fault.
func WithRecoveryAllowance(allowance time.Duration) Option {
	return func(header *history.Header) { header.RecoveryAllowance = allowance }
}

// checker holds the indexes of one history and the report under construction.
type checker struct {
	header history.Header
	report *Report

	// Timelines, complete before anything is judged.
	peers     *peerIndex
	faults    *faultIndex
	migration *migrationIndex
	providers *providerIndex
	samples   *sampleIndex
	hiding    *hidingIndex

	// State of the sweep in judgeEvents.
	statistics statistics
	targets    targetState
	streaks    map[streakKey]failureStreak
	// missingCopies has, for each tracked record, since when each replica has lacked it.
	missingCopies map[*keyspaceHolders]map[history.Peer]history.Time
}

// Check judges events, which may be in any order and are not modified. It takes
// O(n log n) time in the number of events, plus one step per renewed record.
func Check(events []history.Event, options ...Option) Report {
	c := &checker{report: newReport(len(events)), streaks: map[streakKey]failureStreak{}}
	c.statistics.latencies = map[latencyKey][]time.Duration{}
	c.missingCopies = map[*keyspaceHolders]map[history.Peer]history.Time{}
	events = history.SortByTime(events)
	if c.readHeader(events, options) {
		c.judgeMachines(events)
		c.buildIndexes(events)
		c.judgeEvents(events)
		c.judgePhaseChanges()
		c.judgeV1Writes()
		c.judgeStreaks()
		c.judgePacing(events)
		c.judgeTargets(events)
		c.summarizeStatistics()
		c.summarizeTimeline(events)
		c.summarizeWindows(events)
	}
	c.report.setVerdict()
	return *c.report
}

func (c *checker) readHeader(events []history.Event, options []Option) bool {
	index := slices.IndexFunc(events, func(event history.Event) bool { return event.Header != nil })
	if index < 0 {
		c.report.addProblem("the history has no header")
		return false
	}
	c.header = *events[index].Header
	for _, option := range options {
		option(&c.header)
	}
	if c.header.FormatVersion != history.FormatVersion || c.header.RecordLifetime <= 0 {
		c.report.addProblem("the header has format_version %d and record_lifetime %v, expected %d and a positive duration",
			c.header.FormatVersion, c.header.RecordLifetime, history.FormatVersion)
		return false
	}
	return true
}

func (c *checker) buildIndexes(events []history.Event) {
	c.peers = buildPeerIndex(events, c.report)
	c.faults = buildFaultIndex(events, c.header, c.report)
	c.migration = buildMigrationIndex(events, c.header, c.report)
	c.providers = buildProviderIndex(events, c.report)
	c.report.Windows = listWindows(events)
	c.samples = buildSampleIndex(events)
	c.hiding = buildHidingIndex(events)
	c.targets = newTargetState(events)
}

// judgeEvents sweeps the history once. It judges each lookup at its scheduled
// start, so the records' state holds exactly the obligations that precede it.
func (c *checker) judgeEvents(events []history.Event) {
	var lookups []lookup
	for i := range events {
		if event := &events[i]; event.Lookup != nil {
			lookups = append(lookups, newLookup(event, c.header.RecorderUncertainty))
		}
	}
	slices.SortFunc(lookups, func(a, b lookup) int {
		return cmp.Or(cmp.Compare(a.Scheduled, b.Scheduled), cmp.Compare(a.ended, b.ended))
	})
	next := 0
	for _, call := range lookups {
		for ; next < len(events) && events[next].Time <= call.span.start; next++ {
			c.applyEvent(&events[next])
		}
		c.judgeLookup(call)
	}
	for ; next < len(events); next++ {
		c.applyEvent(&events[next])
	}
}

func (c *checker) applyEvent(event *history.Event) {
	switch {
	case event.AnnounceEnd != nil:
		c.applyAnnounceEnd(event.Time, event.AnnounceEnd)
	case event.BulkAnnounce != nil:
		write := interval{event.BulkAnnounce.Start, event.Time}
		c.countAnnounces(write, event.BulkAnnounce.StoredCount, true)
		c.countAnnounces(write, event.BulkAnnounce.UnconfirmedCount, false)
	case event.BulkBacklog != nil:
		c.report.UnfinishedIDCount += event.BulkBacklog.Count
		c.countAnnounces(newInstant(event.Time), event.BulkBacklog.Count, false)
	case event.LeaseConfirmed != nil:
		c.applyLeaseConfirmed(event.Time, event.LeaseConfirmed)
	case event.Withdrawal != nil:
		c.applyWithdrawal(event.Time, event.Withdrawal)
	case event.WithdrawalStatus != nil:
		c.judgeWithdrawalStatus(event.WithdrawalStatus)
	case event.PeerStart != nil:
		c.applyPeerStart(event.Time, event.PeerStart)
	case event.Holders != nil:
		if sample := c.samples.getCompleteSample(event.Holders); sample != nil {
			c.applyHolders(event.Time, sample)
		}
	case event.PrivacyProbe != nil:
		c.judgePrivacyProbe(event.Time, event.PrivacyProbe)
	}
}
