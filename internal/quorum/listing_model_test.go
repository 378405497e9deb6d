package quorum

import "testing"

// The listing model is a keyspace of one region, whose first listingSideCount servers are cut off.
const (
	listingSideCount = 4
	listingViewCount = 3
)

// listingHistory is the views before the removal of the cut-off servers.
type listingHistory struct {
	viewSizes [listingViewCount]int
	servers   [listingSideCount]listingServer
}

// listingServer has indexes of views. It is listed through lastListed, reported
// reported, and has present, which is older than reported only after a restore.
type listingServer struct {
	reported, present, lastListed int
	// isRestored means that it has left, so is no suspect, and runs unvalidated from a backup.
	isRestored bool
}

// listingRules has the parts of the protocol that a test can omit.
type listingRules struct{ countsUnvalidated, countsNewerViews, usesOnlyReportedView, usesOnlyLastView bool }

func visitListingHistories(visit func(*listingHistory)) {
	states := []listingServer{{isRestored: true}}
	for lastListed := range listingViewCount {
		for present := range lastListed + 1 {
			for reported := range present + 1 {
				states = append(states, listingServer{reported: reported, present: present, lastListed: lastListed})
			}
		}
	}
	var history listingHistory
	var assignNext func(index int)
	assignNext = func(index int) {
		switch {
		case index < listingViewCount:
			for _, size := range []int{5, 7, 9} { // whose listing quorums are 3, 4 and 5
				history.viewSizes[index] = size
				assignNext(index + 1)
			}
		case index < listingViewCount+listingSideCount:
			for _, state := range states {
				history.servers[index-listingViewCount] = state
				assignNext(index + 1)
			}
		default:
			visit(&history)
		}
	}
	assignNext(0)
}

// takesNewRecords reports whether server 0 passes a listing check.
func (h *listingHistory) takesNewRecords(rules listingRules) bool {
	count, checked := 0, h.servers[0].present
	for _, server := range h.servers {
		if server.lastListed >= checked && (server.present <= checked || rules.countsNewerViews) && (!server.isRestored || rules.countsUnvalidated) {
			count++
		}
	}
	return count >= modelRules.GetListingQuorum(h.viewSizes[checked])
}

// isHeld reports whether server 0 stays a suspect beyond the horizon.
func (h *listingHistory) isHeld(rules listingRules) bool {
	var sizes []int
	for _, server := range h.servers {
		size := h.viewSizes[server.reported]
		for index := server.reported; index <= server.lastListed && !rules.usesOnlyReportedView; index++ {
			size = min(size, h.viewSizes[index])
		}
		if rules.usesOnlyLastView {
			size = h.viewSizes[server.lastListed]
		}
		if !server.isRestored {
			sizes = append(sizes, size)
		}
	}
	return modelRules.MayBeInListingQuorum(sizes[0], sizes)
}

func TestEverySuspectThatTakesNewRecordsIsHeld(t *testing.T) {
	for name, rules := range map[string]listingRules{
		"all rules":                     {},
		"unvalidated servers count":     {countsUnvalidated: true},
		"newer views count":             {countsNewerViews: true},
		"only the reported view counts": {usesOnlyReportedView: true},
		"only the last view counts":     {usesOnlyLastView: true},
	} {
		violationCount := 0
		visitListingHistories(func(h *listingHistory) {
			if !h.servers[0].isRestored && h.takesNewRecords(rules) && !h.isHeld(rules) {
				violationCount++
			}
		})
		if isSafe := rules == (listingRules{}); isSafe != (violationCount == 0) {
			t.Errorf("%s: %d histories have a writer without a hold, expected isSafe = %t", name, violationCount, isSafe)
		}
	}
}

func TestNoSuspectIsHeldThatNoViewSinceItsReportGivesAQuorum(t *testing.T) {
	visitListingHistories(func(h *listingHistory) {
		own, suspectCount := h.servers[0], 0
		if own.isRestored || !h.isHeld(listingRules{}) {
			return
		}
		for _, server := range h.servers {
			if !server.isRestored {
				suspectCount++
			}
		}
		for _, size := range h.viewSizes[own.reported : own.lastListed+1] {
			if suspectCount >= modelRules.GetListingQuorum(size) {
				return
			}
		}
		t.Fatalf("server 0 is held in %+v", *h)
	})
}
