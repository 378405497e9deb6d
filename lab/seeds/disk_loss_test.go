package seeds

import (
	"fmt"
	"testing"

	"github.com/wayfern/wayfern/lab/history"
)

func TestOnlyTheLossOfMostReplicasDisksDestroysAMajority(t *testing.T) {
	const serverCount = 20
	for name, test := range map[string]struct {
		stopCount  int
		isGraceful bool
		// disk is that of the restart, or empty for none.
		disk     history.DiskState
		expected bool
	}{
		"11 wiped":          {11, false, history.DiskWiped, true},
		"11 restored":       {11, true, history.DiskStale, true},
		"11 never return":   {11, false, "", true},
		"10 wiped":          {10, false, history.DiskWiped, false},
		"all restart":       {serverCount, false, history.DiskKept, false},
		"11 leave for good": {11, true, "", false},
	} {
		var events []history.Event
		addStart := func(at history.Time, index int, disk history.DiskState) {
			events = append(events, history.Event{Time: at, PeerStart: &history.PeerStart{
				Peer: history.Peer(index), Role: history.RoleServer, Version: history.V1, Position: fmt.Sprintf("%064x", index), Disk: disk,
			}})
		}
		for index := range serverCount {
			addStart(0, index, history.DiskWiped)
		}
		for index := range test.stopCount {
			stopTime := history.Time(10 * (index + 1))
			if events = append(events, history.Event{Time: stopTime, PeerStop: &history.PeerStop{Peer: history.Peer(index), Graceful: test.isGraceful}}); test.disk != "" {
				addStart(stopTime+1, index, test.disk)
			}
		}
		if actual := destroysMajority(events); actual != test.expected {
			t.Errorf("%s: destroysMajority is %t, expected %t", name, actual, test.expected)
		}
	}
}
