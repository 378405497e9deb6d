package proof

import (
	"slices"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/view"
)

// FilterVerdict is what a server's key filter says about the key.
type FilterVerdict uint8

// The verdicts.
const (
	// FilterUnknown means that no current reply has a complete answer of the filter.
	FilterUnknown FilterVerdict = iota
	// FilterHit means that the server has an entry or a page that may be the key's.
	FilterHit
	// FilterClear means that it has neither.
	FilterClear
)

// filterEvidence is what a server's last filter answer proves about the key.
type filterEvidence struct {
	verdict FilterVerdict
	answer  Answer
	// viewEpoch is that of the server's view, in which it is a replica with a lease if isLeased.
	viewEpoch view.Epoch
	isLeased  bool
	epochs    coverage.Epochs
}

// addFilterEvidence judges the filter answer of read, whose other evidence is e.
func (t *Tracker) addFilterEvidence(server *Server, read *Read, e *Evidence) {
	filter := read.Filter
	switch t.hasPage = t.hasPage || read.Page != nil; {
	case read.Page != nil || filter != nil && slices.Contains(filter.Labels, keyfilter.NewFingerprint(t.Position).GetLabel(read.ReadPrefixLength)):
		server.filter = filterEvidence{verdict: FilterHit, answer: e.answer}
	case filter != nil && !filter.IsTruncated && !read.IsTruncated && read.Previous == nil && e.isRead:
		server.filter = filterEvidence{FilterClear, e.answer, e.viewEpoch, filter.Leased.Contains(t.Position), filter.Coverage.FindEpochs(t.Position)}
		t.hasClearFilter = true
	}
}

// HasClearFilter reports whether some server's filter has lacked the key.
func (t *Tracker) HasClearFilter() bool { return t.hasClearFilter }

// JudgeFilter returns the verdict of a replica under the present view. isLeased means that a FilterClear counts.
func (t *Tracker) JudgeFilter(server *Server) (verdict FilterVerdict, isLeased bool) {
	e := &server.filter
	if e.verdict == FilterClear && (e.viewEpoch != t.view.Epoch || !t.Freshness.IsCurrent(e.answer)) {
		return FilterUnknown, false
	}
	return e.verdict, e.isLeased
}

// IsAbsentFromFilters reports whether no server can serve a record of the key, whatever holds exist.
//
// Every served claim has a deadline, so P replicas of some epoch have an entry for its key that lasts as
// long. Fewer than Q of the servers that cover that epoch lack it. So a key is absent if every epoch up to
// the reader's view has Q covering servers without an entry. R leased replicas of that view are among
// them, and include one of the settled replicas that have acknowledged an intent under any later view.
func (t *Tracker) IsAbsentFromFilters() bool {
	// An entry names no provider, so filters cannot show that a list is complete.
	if !t.hasClearFilter || t.view == nil || t.hasPage && t.Freshness.Reader.HasRecord() {
		return false
	}
	leasedCount, coveringCount := 0, 0
	for _, server := range t.replicas {
		if verdict, isLeased := t.JudgeFilter(server); verdict == FilterClear && isLeased && server.hasReplied {
			if leasedCount++; server.filter.epochs.Contains(t.view.Epoch) {
				coveringCount++
			}
		}
	}
	return leasedCount >= t.Rules.GetFilterAbsenceQuorum(len(t.replicas)) && coveringCount >= quorum.FilterSourceQuorum && t.arePastEpochsCovered()
}

// arePastEpochsCovered reports whether each epoch before the view has Q covering servers without an entry.
// They need no lease, and need not be replicas.
func (t *Tracker) arePastEpochsCovered() bool {
	var sources []coverage.Epochs
	for _, server := range t.servers {
		isListedTwice := slices.ContainsFunc(t.servers, func(other *Server) bool {
			return other.Endpoint.ID == server.Endpoint.ID && other != server && other.filter.verdict == FilterClear && other.Endpoint.Address.Compare(server.Endpoint.Address) < 0
		})
		if e := &server.filter; e.verdict == FilterClear && server.hasReplied && !isListedTwice && t.Freshness.IsCurrent(e.answer) {
			sources = append(sources, e.epochs)
		}
	}
	return coverage.IsCoveredByQuorum(sources, quorum.FilterSourceQuorum, t.view.Epoch-1)
}
