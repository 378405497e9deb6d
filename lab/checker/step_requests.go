package checker

import (
	"slices"

	"github.com/wayfern/wayfern/lab/history"
)

// stepRequest is one step-back command, from its sending to its last event.
type stepRequest struct {
	interval
	id             int
	isAcknowledged bool
}

// stepRequests holds the commands that have justified no step yet, oldest first.
// Each justifies one step, which may follow the steps of earlier commands.
type stepRequests []stepRequest

func listStepRequests(commands []command) (requests stepRequests) {
	for _, given := range commands {
		if given.name != history.CommandStepBack {
			continue
		}
		if index := slices.IndexFunc(requests, func(r stepRequest) bool { return r.id == given.id }); index >= 0 && given.id != 0 {
			requests[index].end, requests[index].isAcknowledged = given.at, true
		} else {
			requests = append(requests, stepRequest{interval: newInstant(given.at), id: given.id})
		}
	}
	return requests
}

// dropBefore removes the commands that ended before a forward step at the instant at.
func (s *stepRequests) dropBefore(at history.Time) {
	*s = slices.DeleteFunc(*s, func(r stepRequest) bool { return r.end < at })
}

// consume removes a command that caused a step within issued, and reports whether
// there was one. If the step has another reason, only a certain cause is removed.
func (s *stepRequests) consume(issued interval, hasOtherReason bool) bool {
	index := slices.IndexFunc(*s, func(r stepRequest) bool { return r.isAcknowledged && r.end < issued.start })
	if index < 0 && !hasOtherReason {
		index = slices.IndexFunc(*s, func(r stepRequest) bool { return r.start <= issued.end })
	}
	if index >= 0 {
		*s = slices.Delete(*s, index, index+1)
	}
	return index >= 0
}
