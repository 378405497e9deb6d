package migration

import (
	"testing"
	"time"
)

func TestHistoryShareRange(t *testing.T) {
	steady := tally{old: 1, new: 3}
	for _, test := range []struct {
		name string
		// readings follow five of steady, and the last one is the current one.
		readings  []tally
		low, high float64
	}{
		{"the old client is missing", []tally{{new: 3}}, 0.75, 1},
		{"two new clients are missing", []tally{{old: 1, new: 1}}, 0.5, 0.75},
		{"a new client starts while the old one is missing", []tally{{new: 3}, {new: 4}}, 0.8, 1},
		{"that client stops again", []tally{{new: 4}, {new: 4}, {new: 4}, {new: 3}}, 0.75, 1},
		{"old clients come and go while a new one is missing", []tally{{old: 5, new: 2}, {old: 5, new: 2}, {old: 5, new: 2}, {old: 1, new: 2}}, 2.0 / 7, 0.75},
		{"two readings count the old client twice", []tally{{old: 2, new: 3}, {old: 2, new: 3}, steady}, 0.75, 0.75},
	} {
		var history peerHistory
		for _, peers := range append([]tally{steady, steady, steady, steady, steady}, test.readings...) {
			history.addReading(peers, time.Second, time.Minute)
		}
		if low, high := history.getShareRange(test.readings[len(test.readings)-1], false); low != test.low || high != test.high {
			t.Errorf("%s: the range is %v to %v, expected %v to %v", test.name, low, high, test.low, test.high)
		}
	}
}

func TestHistoryFollowsAChangedRetention(t *testing.T) {
	for _, retentions := range [][2]int{{12, 120}, {60, 6000}, {6000, 60}} {
		retention := time.Duration(retentions[1]) * time.Second
		for delay := 0; delay < 2*retentions[1]; delay += retentions[1]/7 + 1 {
			var history peerHistory
			for index := range 2*retentions[0] + delay {
				history.addReading(tally{old: 1, new: 3}, time.Second, time.Duration(retentions[min(index/(2*retentions[0]), 1)])*time.Second)
			}
			var silence time.Duration
			for low := 0.0; low < 1; low, _ = history.getShareRange(tally{new: 3}, false) {
				history.addReading(tally{new: 3}, time.Second, retention)
				silence += time.Second
			}
			if silence < retention || silence > retention*9/8 {
				t.Errorf("retentions %v s, cut %d s after the change: the client counted for %s", retentions, delay, silence)
			}
		}
	}
}
