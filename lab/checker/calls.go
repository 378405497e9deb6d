package checker

import (
	"fmt"
	"io"

	"github.com/wayfern/wayfern/internal/callstats"
)

// callColumns is the header of the columns that formatCounts fills.
const callColumns = "calls\trequest MB\treply MB\tretransmissions\ttimeouts\trefusals\terrors"

func formatCounts(c callstats.Counts) string {
	return fmt.Sprintf("%d\t%.2f\t%.2f\t%d\t%d\t%d\t%d", c.Calls, float64(c.RequestBytes)/1e6, float64(c.ReplyBytes)/1e6, c.Retransmissions, c.Timeouts, c.Refusals, c.Errors)
}

// writeCallTotals writes a table of the whole run's calls.
func (t Timeline) writeCallTotals(table io.Writer) {
	if len(t.Calls) > 0 {
		fmt.Fprintln(table, "\nrequest/purpose\t"+callColumns)
	}
	for _, key := range t.Calls.ListKeys() {
		fmt.Fprintf(table, "%v\t%s\n", key, formatCounts(t.Calls[key]))
	}
}

// writeCallBins writes a table of the calls in each bin, grouped by request type and purpose.
func (t Timeline) writeCallBins(table io.Writer) {
	fmt.Fprintln(table, "\nrequest/purpose\ts\t"+callColumns)
	for _, key := range t.Calls.ListKeys() {
		for _, bin := range t.Bins {
			if counts, hasCalls := bin.Calls[key]; hasCalls {
				fmt.Fprintf(table, "%v\t%.0f\t%s\n", key, bin.StartSeconds, formatCounts(counts))
			}
		}
	}
}
