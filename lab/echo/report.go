package echo

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const (
	// minSilentCount lost requests without a reply, in both directions together, make a pair silent.
	minSilentCount = 3
	// listedMachineCount limits the machines that a report names.
	listedMachineCount = 10
	// lossyShare of its requests lost makes a machine lossy.
	lossyShare = 0.01
)

// Report merges the results of one measurement.
type Report struct {
	total     Interval
	intervals []Interval
	// machines has the worst first.
	machines                                         []machineSummary
	missingIndexes                                   []int
	testedPairCount, silentPairCount, sendErrorCount int
}

// machineSummary counts the requests from and to a machine. Its round trips are those of its own.
type machineSummary struct {
	index, sentCount, lostCount, silentPairCount int
	p99                                          float64
}

func (m machineSummary) getLossShare() float64 {
	return float64(m.lostCount) / float64(max(m.sentCount, 1))
}

// NewReport takes the results in any order. A machine without one is reported as missing.
func NewReport(results []Result) (*Report, error) {
	byIndex, err := indexResults(results)
	if err != nil {
		return nil, err
	}
	r := &Report{intervals: make([]Interval, len(results[0].Intervals)), machines: make([]machineSummary, len(byIndex))}
	for index, result := range byIndex {
		r.machines[index].index = index
		if result == nil {
			r.missingIndexes = append(r.missingIndexes, index)
		} else {
			r.addResult(result)
		}
		for other := range index {
			r.addPair(byIndex, index, other)
		}
	}
	slices.SortStableFunc(r.machines, func(a, b machineSummary) int {
		return cmp.Or(cmp.Compare(b.getLossShare(), a.getLossShare()), cmp.Compare(b.p99, a.p99))
	})
	return r, nil
}

func indexResults(results []Result) ([]*Result, error) {
	if len(results) == 0 {
		return nil, errors.New("the input has no result")
	}
	machineCount := len(results[0].SentCounts)
	byIndex := make([]*Result, machineCount)
	for i, result := range results {
		switch {
		case len(result.SentCounts) != machineCount || len(result.LostCounts) != machineCount || len(result.Intervals) != len(results[0].Intervals):
			return nil, fmt.Errorf("the result with index %d has other hosts or another duration than the first", result.Index)
		case result.Index < 0 || result.Index >= machineCount:
			return nil, fmt.Errorf("a result has index %d, expected 0 to %d", result.Index, machineCount-1)
		case byIndex[result.Index] != nil:
			return nil, fmt.Errorf("two results have index %d", result.Index)
		}
		byIndex[result.Index] = &results[i]
	}
	return byIndex, nil
}

func (r *Report) addResult(result *Result) {
	var own Sample
	for i, interval := range result.Intervals {
		for _, sum := range []*Interval{&r.total, &r.intervals[i]} {
			sum.First.add(interval.First)
			sum.Later.add(interval.Later)
		}
		own.add(interval.First)
		own.add(interval.Later)
	}
	r.machines[result.Index].p99 = own.getPercentile(99)
	r.sendErrorCount += result.SendErrorCount
}

func (r *Report) addPair(byIndex []*Result, a, b int) {
	var sentCount, lostCount, silentCount int
	for _, direction := range [][2]int{{a, b}, {b, a}} {
		if result := byIndex[direction[0]]; result != nil {
			sentCount += result.SentCounts[direction[1]]
			lostCount += result.LostCounts[direction[1]]
		}
	}
	if sentCount >= minSilentCount {
		r.testedPairCount++
		if lostCount == sentCount {
			silentCount = 1
		}
	}
	r.silentPairCount += silentCount
	for _, machine := range []*machineSummary{&r.machines[a], &r.machines[b]} {
		machine.sentCount += sentCount
		machine.lostCount += lostCount
		machine.silentPairCount += silentCount
	}
}

func (r *Report) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	printLine := func(format string, arguments ...any) {
		_, _ = fmt.Fprintf(table, format+"\n", arguments...) // a strings.Builder never fails
	}
	printInterval := func(name string, interval Interval) {
		for i, sample := range []Sample{interval.First, interval.Later} {
			sentCount := sample.countReplies() + sample.LostCount
			printLine("%s\t%s\t%d\t%.3f%%\t%g\t%g\t%g", name, []string{"first", "later"}[i], sentCount,
				100*float64(sample.LostCount)/float64(max(sentCount, 1)), sample.getPercentile(50), sample.getPercentile(99), sample.getPercentile(100))
		}
	}
	printLine("From\tRequests\tSent\tLost\tp50, ms\tp99\tmax")
	printInterval("all", r.total)
	for i, interval := range r.intervals {
		printInterval((time.Duration(i) * IntervalLength).String(), interval)
	}
	lossyCount := 0
	for lossyCount < len(r.machines) && r.machines[lossyCount].getLossShare() > lossyShare {
		lossyCount++
	}
	printLine("\nMachines: %d, of which %d lost over %g%% and %d have no result %v", len(r.machines), lossyCount, 100*lossyShare,
		len(r.missingIndexes), r.missingIndexes[:min(len(r.missingIndexes), listedMachineCount)])
	printLine("Silent pairs: %d of the %d with at least %d requests", r.silentPairCount, r.testedPairCount, minSilentCount)
	printLine("Send errors: %d", r.sendErrorCount)
	printLine("\nWorst machines\tLost, from and to it\tSilent pairs\tp99, ms")
	for _, machine := range r.machines[:min(len(r.machines), listedMachineCount)] {
		printLine("%d\t%.3f%%\t%d\t%g", machine.index, 100*machine.getLossShare(), machine.silentPairCount, machine.p99)
	}
	_ = table.Flush()
	return text.String()
}
