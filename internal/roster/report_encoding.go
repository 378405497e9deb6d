package roster

import (
	"iter"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// reportsExtension is the codec.Extension of entries and snapshots that has the reports.
// Apply derives no view from it: only a leader reads it, for its decisions.
const reportsExtension = 50

// serverNumber names a server by the result of its GetNumber.
type serverNumber struct {
	keyspace keyspace.Version
	number   uint64
}

func (s *serverNumber) Code(c *codec.Codec) {
	s.keyspace.Code(c)
	codec.Uint(c, &s.number)
}

// entryReports is what the leader had heard by the entry's Base.
type entryReports struct {
	// views is members that had the view of that epoch, and spreads is losses whose spreads were all confirmed.
	views, spreads []serverNumber
}

func (reports *entryReports) Code(c *codec.Codec) {
	codec.Slice(c, &reports.views, unbounded)
	codec.Slice(c, &reports.spreads, unbounded)
}

func (e *Entry) getReports() *entryReports {
	if e.reports == nil {
		e.reports = &entryReports{}
	}
	return e.reports
}

// reportState is the result of the entryReports about one server. Each field is 0 while it is unknown.
type reportState struct {
	// reportedEpoch and spreadEpoch are the Base of the last entry that had the server in its views, and in its spreads.
	reportedEpoch, spreadEpoch view.Epoch
	// minViewSize is the fewest replicas of a key in the views that have listed the server since reportedEpoch.
	minViewSize uint8
}

func (state *reportState) Code(c *codec.Codec) {
	codec.Uint(c, &state.reportedEpoch)
	codec.Uint(c, &state.spreadEpoch)
	codec.Uint(c, &state.minViewSize)
}

// reportStates has that of each status change, in the order of a snapshot.
type reportStates []reportState

func (states *reportStates) Code(c *codec.Codec) { codec.Slice(c, (*[]reportState)(states), unbounded) }

func (r *Roster) getStatusChanges() iter.Seq[*statusChange] {
	return func(yield func(*statusChange) bool) {
		for _, m := range r.memberships {
			for server := range m.GetHistoricServers() {
				for i := range server.changes {
					if !yield(&server.changes[i]) {
						return
					}
				}
			}
		}
	}
}

func (r *Roster) codeReportStates(c *codec.Codec) {
	var states reportStates
	var present *reportStates
	for change := range r.getStatusChanges() {
		if states = append(states, change.reportState); change.reportState != (reportState{}) {
			present = &states
		}
	}
	if codec.Extension(c, reportsExtension, &present); present == nil || !c.IsDecoding() {
		return
	}
	remaining := *present
	if len(remaining) != len(states) {
		c.Fail("the snapshot has %d report states for %d status changes", len(remaining), len(states))
		return
	}
	for change := range r.getStatusChanges() {
		change.reportState, remaining = remaining[0], remaining[1:]
	}
}
