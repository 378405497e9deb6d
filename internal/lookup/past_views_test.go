package lookup

import (
	"testing"

	"github.com/wayfern/wayfern/internal/view"
)

func TestPastViewNeedsAnEarlierAndALaterAnswer(t *testing.T) {
	const epoch, policySequence = 5, 2
	newServer := func(firstEpoch, lastEpoch view.Epoch, sequence uint64) *server {
		a := answer{policySequence: sequence}
		return &server{wasReplica: true, firstAnswer: viewAnswer{a, firstEpoch}, lastAnswer: viewAnswer{a, lastEpoch}}
	}
	earlier, later, unlisted := newServer(4, 4, policySequence), newServer(6, 6, policySequence), newServer(4, 4, policySequence)
	unlisted.wasReplica = false
	for name, test := range map[string]struct {
		replica, other *server
		expectedCount  int
	}{
		"under the view":               {newServer(epoch, epoch, policySequence), &server{}, 1},
		"before and after it":          {newServer(4, 6, policySequence), &server{}, 1},
		"another server before it":     {later, earlier, 1},
		"an unlisted server before it": {later, unlisted, 0},
		"only after it":                {later, newServer(0, 0, policySequence), 0},
		"its replica only before it":   {earlier, later, 0},
		"a lapsed answer before it":    {later, newServer(4, 4, policySequence-1), 0},
		"a lapsed answer after it":     {newServer(6, 6, policySequence-1), earlier, 0},
	} {
		past := pastView{epoch, []*server{test.replica}}
		if count := past.countAnswers([]*server{test.replica, test.other}, func(a answer) bool { return a.policySequence == policySequence }); count != test.expectedCount {
			t.Errorf("%s: %d answers count, expected %d", name, count, test.expectedCount)
		}
	}
}
