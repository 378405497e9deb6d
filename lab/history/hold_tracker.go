package history

// HoldTracker turns polls of the coordinators' suspects into events.
type HoldTracker struct {
	count    int
	isInHold bool
}

// RecordPoll widens a hold to the polls around it, and reports whether one has begun.
func (h *HoldTracker) RecordPoll(isInHold bool, previousPoll, now Time, record func(Time, Event)) (hasBegun bool) {
	if hasBegun = isInHold && !h.isInHold; hasBegun {
		h.count++
		record(previousPoll, Event{HoldStart: &Hold{ID: h.count}})
	} else if h.isInHold && !isInHold {
		record(now, Event{HoldEnd: &Hold{ID: h.count}})
	}
	h.isInHold = isInHold
	return hasBegun
}
