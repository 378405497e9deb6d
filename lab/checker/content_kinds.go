package checker

import (
	"fmt"
	"slices"
)

// contentColumns is the header of the columns that ContentRates.String fills.
const contentColumns = "stored\twithdrawn\tnever announced"

// ContentRates separates the lookups of one period by the state of their content, in faults and holds too.
// Content in another state, such as being announced or expired, is in none.
type ContentRates struct {
	Stored         Rate `json:"stored"`
	Withdrawn      Rate `json:"withdrawn"`
	NeverAnnounced Rate `json:"never_announced"`
}

func (r ContentRates) String() string {
	return fmt.Sprintf("%v\t%v\t%v", r.Stored, r.Withdrawn, r.NeverAnnounced)
}

// isWithdrawn reports whether a withdrawal of every record of the content is in force during span.
func (c *content) isWithdrawn(span interval) bool {
	return c.hasWithdrawals && !slices.ContainsFunc(c.records, func(r *record) bool {
		return !slices.ContainsFunc(r.withdrawals, func(w withdrawal) bool { return w.call.end < span.start && span.end < w.hiddenUntil })
	})
}

// countContentLookup counts call in the ContentRates of its bin and its windows.
func (c *checker) countContentLookup(call lookup, expected expectation, succeeded bool) {
	asked := c.providers.contents[call.Content]
	for _, summary := range c.listSummaries(call.Scheduled) {
		switch rates := &summary.Contents; {
		case expected == expectRefusal:
		case expected == expectFound:
			rates.Stored.addCalls(1, succeeded)
		case asked == nil:
			rates.NeverAnnounced.addCalls(1, succeeded)
		case asked.isWithdrawn(call.span):
			rates.Withdrawn.addCalls(1, succeeded)
		}
	}
}
