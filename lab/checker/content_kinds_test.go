package checker

import (
	"strings"
	"testing"

	"github.com/wayfern/wayfern/lab/history"
)

func TestWindowSeparatesStoredWithdrawnAndNeverAnnouncedContent(t *testing.T) {
	b := newBuilder(serveBoth)
	b.add(5, history.Event{Window: &history.Window{Name: "all", End: convertSeconds(60)}})
	b.addConfirmedWithdrawal()
	b.addHit(15, trackedExpiry)
	b.addLookup(40, v1, history.NotFound)
	b.addLookup(41, v1, history.Unavailable)
	for index, outcome := range []history.Outcome{history.NotFound, history.NotFound, history.NotFound, history.Unavailable} {
		b.addLookup(float64(42+index), v1, outcome).Content = absentContent
	}
	b.addAnnounce(50, stored)
	b.addHit(55, trackedExpiry)

	report := Check(b.events)
	assertEqual(t, "the window", report.Windows[0].Contents, ContentRates{Stored: Rate{2, 2, 1}, Withdrawn: Rate{2, 1, 0.5}, NeverAnnounced: Rate{4, 3, 0.75}})
	for _, text := range []string{report.String(), report.Timeline.String()} {
		if !strings.Contains(text, "75.000% (3/4)") {
			t.Errorf("the text lacks the rate of never-announced content:\n%s", text)
		}
	}
}
