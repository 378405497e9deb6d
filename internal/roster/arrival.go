package roster

import (
	"time"

	"github.com/wayfern/wayfern/internal/view"
)

// FindArrivalEpoch returns the join that began the server's latest run of
// membership, which absences of up to maxAbsence do not interrupt.
func (s *Server) FindArrivalEpoch(maxAbsence time.Duration) (arrival view.Epoch) {
	var removal view.Epoch
	wasMember := false
	for _, change := range s.changes {
		switch isMember := change.status.isMember; {
		case isMember && !wasMember && (arrival == 0 || change.epoch.Since(removal) > maxAbsence):
			arrival = change.epoch
		case !isMember && wasMember:
			removal = change.epoch
		}
		wasMember = change.status.isMember
	}
	return arrival
}
