package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/lab/driver"
)

const (
	// minAnswerCount is the lookups of each kind that each client must end in a stage of a test.
	minAnswerCount = 15
	// maxReportedCount bounds the wrong answers that a test prints.
	maxReportedCount = 10
	timeLayout       = "15:04:05.000"
)

type operationKind string

const (
	storedLookup operationKind = "stored lookup"
	absentLookup operationKind = "absent lookup"
	announcement operationKind = "announce"
)

// operation is one request of a workload and its answer.
type operation struct {
	kind               operationKind
	client             devnet.Peer
	target             storedRecord
	startTime, endTime time.Time
	overlapsFault      bool

	findResponse    httpapi.FindResponse
	provideResponse httpapi.ProvideResponse
	err             error
}

func (o *operation) getOutcome() string {
	switch {
	case o.err != nil:
		return "error"
	case o.kind != announcement:
		return string(o.findResponse.Outcome)
	case o.provideResponse.Stored == 1:
		return "stored"
	}
	return "unconfirmed"
}

// check returns an error if the answer is wrong. readings must span the operation.
func (o *operation) check(readings []phaseReading) error {
	outcome, isOldReader := o.findResponse.Outcome, o.client.Version == oldVersion
	switch {
	case o.err != nil || outcome == lookup.Unavailable || o.kind == announcement && o.provideResponse.Stored != 1:
		if o.overlapsFault {
			return nil
		}
		return errors.Join(errors.New("no definite answer outside a fault"), o.err)
	case o.kind == announcement:
		return nil
	case outcome == lookup.VersionRefused:
		if !isOldReader || !slices.ContainsFunc(readings, phaseReading.mayRefuse) {
			return errors.New("the phase serves this reader")
		}
		if !strings.Contains(o.findResponse.Reason, "upgrade") {
			return errors.New("the refusal does not say to upgrade")
		}
		return nil
	case isOldReader && !o.overlapsFault && !slices.ContainsFunc(readings, phaseReading.mayServe):
		return errors.New("expected a refusal in new-only")
	}
	if o.kind == absentLookup {
		return checkFindResponse(o.findResponse, lookup.NotFound)
	}
	return checkFindResponse(o.findResponse, lookup.Found, o.target.provider)
}

// checkFindResponse is driver.Lookup.Check for a response of the HTTP API, which has no command to quote.
func checkFindResponse(response httpapi.FindResponse, outcome lookup.Outcome, providers ...devnet.Peer) error {
	if (driver.Lookup{FindResponse: response}).Check(outcome, providers...) != nil {
		return fmt.Errorf("expected outcome %s with providers %v", outcome, devnet.Peers(providers).Names())
	}
	return nil
}

// phaseReading is the migration status at some moment between two times.
type phaseReading struct {
	migration.Status
	startTime, endTime time.Time
}

// mayRefuse reports whether a server may have a policy that refuses old readers.
func (r phaseReading) mayRefuse() bool {
	return r.Phase == migration.NewOnly || r.PendingPhase != nil && *r.PendingPhase == migration.NewOnly && !r.IsStoppingOldWrites
}

// mayServe reports whether a leased server may have a policy that serves old readers.
func (r phaseReading) mayServe() bool { return r.Phase != migration.NewOnly || r.PendingPhase != nil }

// isPastGate reports whether adoption allows the step from r.Phase to next.
func (r phaseReading) isPastGate(next migration.Phase) bool {
	if next > r.Phase {
		return r.Adoption >= r.NextGate.Threshold
	}
	return r.StepBackAdoption < r.StepBackGate.Threshold
}

// selectReadings returns the readings from the last one before o to the first one after it.
func selectReadings(readings []phaseReading, o *operation) []phaseReading {
	first, _ := slices.BinarySearchFunc(readings, o.startTime, func(r phaseReading, t time.Time) int { return r.endTime.Compare(t) })
	last, _ := slices.BinarySearchFunc(readings, o.endTime, func(r phaseReading, t time.Time) int { return r.startTime.Compare(t) })
	return readings[first-1 : min(last+1, len(readings))]
}

// runMonitor records the migration status, and changes coordinator after an error.
func (w *workload) runMonitor(ctx context.Context, coordinators devnet.Peers) {
	for index := 0; sleepUnlessCanceled(ctx, pollInterval); {
		reading := phaseReading{startTime: time.Now()}
		requestContext, cancel := context.WithTimeout(ctx, faultTimeout)
		status, err := coordinators[index%len(coordinators)].NewClient().GetNetworkStatus(requestContext)
		cancel()
		if err != nil {
			index++
			continue
		}
		if err := json.Unmarshal(status.Governor, &reading.Status); err != nil {
			w.t.Errorf("decode the migration status %q: %v", status.Governor, err)
			return
		}
		w.mutex.Lock()
		reading.endTime = time.Now()
		w.readings = append(w.readings, reading)
		w.mutex.Unlock()
	}
}

// getHistory returns the operations and readings so far. The caller must not modify them.
func (w *workload) getHistory() ([]operation, []phaseReading) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.operations, w.readings
}

// waitForReading waits until a reading taken after the call satisfies isExpected.
func (w *workload) waitForReading(description string, isExpected func(phaseReading) bool) {
	w.t.Helper()
	startTime := time.Now()
	waitUntil(w.t, func() error {
		_, readings := w.getHistory()
		if len(readings) == 0 {
			return errors.New("no coordinator has answered")
		}
		if last := readings[len(readings)-1]; last.startTime.Before(startTime) || !isExpected(last) {
			return fmt.Errorf("expected %s; the status at %s was\n%s", description, last.endTime.Format(timeLayout), last.Format())
		}
		return nil
	})
}

// waitForStep waits until the last policy of the step to phase is installed.
func (w *workload) waitForStep(phase migration.Phase) {
	w.t.Helper()
	w.waitForReading(phase.String(), func(r phaseReading) bool {
		return r.Phase == phase && r.PendingPhase == nil && (phase != migration.NewOnly || !r.Keyspaces[0].Required)
	})
}

// waitForAnswers waits until each of clients has ended one announce, and
// lookupCount lookups of each kind, that began after the call.
func (w *workload) waitForAnswers(lookupCount int, clients ...devnet.Peer) {
	w.t.Helper()
	startTime := time.Now()
	for _, client := range clients {
		waitUntil(w.t, func() error {
			counts := map[operationKind]int{}
			operations, _ := w.getHistory()
			for index := range operations {
				if o := &operations[index]; o.client.Name == client.Name && o.startTime.After(startTime) && o.err == nil {
					counts[o.kind]++
				}
			}
			if counts[storedLookup] < lookupCount || counts[absentLookup] < lookupCount || counts[announcement] == 0 {
				return fmt.Errorf("%s got the answers %v, expected %d lookups of each kind and an announce", client.Name, counts, lookupCount)
			}
			return nil
		})
	}
}

// observePhase waits for phase, and then for minAnswerCount answers to every running client.
func (w *workload) observePhase(phase migration.Phase) {
	w.t.Helper()
	w.waitForStep(phase)
	w.waitForAnswers(minAnswerCount, w.getPeers(roleClient).Running()...)
}

// requirePhases requires the network to have been in exactly these phases so far.
func (w *workload) requirePhases(expected ...migration.Phase) {
	w.t.Helper()
	w.waitForReading("a current reading", func(phaseReading) bool { return true })
	_, readings := w.getHistory()
	var actual []migration.Phase
	for _, reading := range readings {
		actual = append(actual, reading.Phase)
	}
	if actual = slices.Compact(actual); !slices.Equal(actual, expected) {
		w.t.Fatalf("the phases were %v, expected %v", actual, expected)
	}
}

// checkOperations fails the test for each wrong answer, and logs the counts and the steps.
func (w *workload) checkOperations() {
	operations, readings := w.getHistory()
	counts, wrongCount := map[string]int{}, 0
	var longestDuration time.Duration
	for index := range operations {
		o := &operations[index]
		spanning := selectReadings(readings, o)
		counts[fmt.Sprintf("%-10s  v%d %-13s  %s", spanning[0].Phase, o.client.Version, o.kind, o.getOutcome())]++
		if !o.overlapsFault {
			longestDuration = max(longestDuration, o.endTime.Sub(o.startTime))
		}
		if err := o.check(spanning); err != nil {
			if wrongCount++; wrongCount <= maxReportedCount {
				w.t.Errorf("%s of %s by %s (version %d) from %s to %s in %s returned %+v %+v: %v", o.kind, o.target.cid, o.client.Name, o.client.Version,
					o.startTime.Format(timeLayout), o.endTime.Format(timeLayout), spanning[0].Phase, o.findResponse, o.provideResponse.Results, err)
			}
		}
	}
	var table strings.Builder
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&table, "\n%6d  %s", counts[key], key)
	}
	w.t.Logf("%d answers, %d wrong, the slowest outside faults in %v:%s", len(operations), wrongCount, longestDuration.Round(time.Millisecond), &table)
	w.logSteps(readings)
}

// logSteps logs each step, with the time since adoption passed its gate or the previous step ended.
func (w *workload) logSteps(readings []phaseReading) {
	for index := 1; index < len(readings); index++ {
		previous, current := readings[index-1], readings[index]
		if current.Phase == previous.Phase {
			continue
		}
		first := index
		for first > 0 && readings[first-1].Phase == previous.Phase && !readings[first-1].Held && readings[first-1].isPastGate(current.Phase) {
			first--
		}
		cause := "on an operator's command"
		if !previous.Held {
			cause = fmt.Sprintf("%v after its gate", current.endTime.Sub(readings[first].endTime).Round(pollInterval))
		}
		w.t.Logf("%s to %s at %s, %s", previous.Phase, current.Phase, current.endTime.Format(timeLayout), cause)
	}
}
