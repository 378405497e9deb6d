package runner_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
)

func TestClientCountsTowardAdoptionFromItsFirstLink(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(`{"name": "test", "duration": "20s",
		"cohorts": [
			{"name": "servers", "role": "server", "count": 9},
			{"name": "new", "role": "client", "count": 1, "upgraded": [{"at": "0s", "share": 1}]},
			{"name": "old", "role": "client", "count": 1}],
		"timeline": [
			{"at": "1s", "action": "cut_links", "share": 1, "duration": "6s"},
			{"at": "2s", "action": "join", "cohort": "old", "count": 1}]}`))
	if err != nil {
		t.Fatal(err)
	}
	_, events := runScenario(t, s)
	var joinTime history.Time
	var samples []history.Event
	for _, event := range history.SortByTime(events) {
		if event.PeerStart != nil {
			joinTime = event.Time
		} else if event.Adoption != nil {
			samples = append(samples, event)
		}
	}
	// The first two clients stay counted while their links are cut.
	previous, last := samples[len(samples)-2], samples[len(samples)-1]
	if previous.Adoption.ClientShare != 0.5 || last.Adoption.ClientShare != 1.0/3 || last.Time-joinTime != 5*time.Second {
		t.Errorf("the client share went from %g to %g, %v after the join; expected 1/2, 1/3 and 5s", previous.Adoption.ClientShare, last.Adoption.ClientShare, last.Time-joinTime)
	}
}
