package peer

import (
	"testing"

	"github.com/wayfern/wayfern/internal/policy"
)

func TestOneServerCanNeitherCauseNorHideAnUpgradeNotice(t *testing.T) {
	var h heartbeat
	notice := &policy.UpgradeNotice{}
	for index, round := range []struct {
		replies  []*policy.UpgradeNotice
		expected *policy.UpgradeNotice
	}{
		{[]*policy.UpgradeNotice{notice}, nil},
		{[]*policy.UpgradeNotice{nil, nil, notice}, nil},
		{[]*policy.UpgradeNotice{notice, notice, nil}, notice},
		{[]*policy.UpgradeNotice{nil}, notice},
		{[]*policy.UpgradeNotice{nil, notice, nil}, nil},
	} {
		var tally noticeTally
		for _, reply := range round.replies {
			h.recordNotice(&tally, reply)
		}
		if h.notice != round.expected {
			t.Errorf("after round %d the notice is %v, expected %v", index, h.notice, round.expected)
		}
	}
}
