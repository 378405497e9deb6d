package quorum

import (
	"slices"

	"github.com/wayfern/wayfern/internal/view"
)

// Witness is one server's part in a read of one key.
type Witness struct {
	Incarnation uint64
	// Spans is the epochs that the server covered throughout its read, which began
	// after the call. It is empty until the server has replied.
	Spans []Span
	// IsRead means that the read has ended, even if the server covers nothing.
	IsRead bool
	// Dependencies is the listed servers whose records this one has refused for a quota.
	// Its Spans count only once those are read.
	Dependencies []*Witness
}

func (w *Witness) hasAnswered() bool { return w.IsRead || len(w.Spans) > 0 }

// listUnanswered returns those of the listed witnesses that have not been read.
func listUnanswered(witnesses []*Witness) (unanswered []Source) {
	for _, witness := range witnesses {
		if !witness.hasAnswered() {
			unanswered = append(unanswered, Source{Witness: witness, IsListed: true})
		}
	}
	return unanswered
}

// Span is the covered epochs from First to Last. A gap precedes it unless First is 0.
type Span struct {
	First, Last view.Epoch
	// Sources is the replica set of epoch First-1, or nil if the server named none.
	// Its witnesses are distinct.
	Sources []Source
	// IsFull means that the keyspace had enough members to fill Sources.
	IsFull bool
	// Displaced is the listed servers outside Sources that may have been replicas in an
	// earlier epoch in which all the listed Sources were. Removed sources may have stood for them.
	Displaced []*Witness
	// IsDisplacedOutdated means that Displaced precedes the reader's view, and so may be incomplete.
	IsDisplacedOutdated bool
}

// IsDescribed reports whether another read of the server would name the same servers for the gap.
func (s *Span) IsDescribed() bool {
	removedCount := 0
	for _, source := range s.Sources {
		if !source.IsListed {
			removedCount++
		}
	}
	return s.Sources != nil && (!s.IsDisplacedOutdated || removedCount <= SpareCount)
}

// Source is a replica of the last epoch of a gap.
type Source struct {
	Witness *Witness
	// Incarnation is the server's in that epoch.
	Incarnation uint64
	// IsListed is false only if the reader's view shows that this incarnation is no member,
	// or if it is of another region and IsRemovalCurrent.
	IsListed bool
}

// IsRemovalCurrent reports whether a source of another region, which was no member in
// removalEpoch, counts as removed under the view of viewEpoch. All missing sources must
// have been removed at one time, and before that view those of its region may not have been.
func IsRemovalCurrent(removalEpoch, viewEpoch view.Epoch) bool { return removalEpoch >= viewEpoch }

func (w *Witness) findSpan(epoch view.Epoch) *Span {
	for i := range w.Spans {
		if span := &w.Spans[i]; span.First <= epoch && epoch <= span.Last {
			return span
		}
	}
	return nil
}

// Shortfall is why the sources of a gap do not close it.
type Shortfall struct {
	// SourceCount is the gap's sources, of which RemovedCount are no longer listed.
	SourceCount, RemovedCount int
	// CompleteCount is the servers that are complete through the gap.
	CompleteCount int
	// Unanswered is the sources whose replies could raise CompleteCount.
	Unanswered []Source
	// isDescribed is Span.IsDescribed.
	isDescribed bool
}

// Evidence judges the replies of one read, which must not change meanwhile. It does
// for one key what a copy does for a range: a server with a gap counts once the
// reader has read the servers from which it would copy.
type Evidence struct {
	Rules
	// Replicas is the replica set in the reader's view.
	Replicas []*Witness
	// Shortfalls has an element for each gap that IsComplete has found open.
	Shortfalls []Shortfall

	isClosed map[*Span]bool
	// waiting is the witnesses with a dependency that has not been read.
	waiting []*Witness
}

// IsComplete reports whether the read has seen all that witness would hold if it
// covered every epoch up to epoch.
func (e *Evidence) IsComplete(witness *Witness, epoch view.Epoch) bool {
	span := witness.findSpan(epoch)
	if span == nil || !e.hasReadDependencies(witness) {
		return false
	}
	if span.First == 0 {
		return true
	}
	isClosed, isKnown := e.isClosed[span]
	if !isKnown {
		if isClosed = e.closeGap(span); e.isClosed == nil {
			e.isClosed = map[*Span]bool{}
		}
		e.isClosed[span] = isClosed
	}
	return isClosed
}

func (e *Evidence) hasReadDependencies(witness *Witness) bool {
	unanswered := listUnanswered(witness.Dependencies)
	if len(unanswered) > 0 && !slices.Contains(e.waiting, witness) {
		e.waiting, e.Shortfalls = append(e.waiting, witness), append(e.Shortfalls, Shortfall{Unanswered: unanswered})
	}
	return len(unanswered) == 0
}

// HasReadAllListed reports whether every replica has answered, and every listed source of
// the gaps in Shortfalls. The read has then seen all that a verification would pull.
func (e *Evidence) HasReadAllListed() bool {
	for _, replica := range e.Replicas {
		e.hasReadDependencies(replica) // fills Shortfalls
	}
	return e.haveAllReplicasAnswered() && !slices.ContainsFunc(e.Shortfalls, func(shortfall Shortfall) bool {
		return !shortfall.isDescribed || slices.ContainsFunc(shortfall.Unanswered, func(source Source) bool {
			return source.IsListed && len(source.Witness.Spans) == 0
		})
	})
}

func (e *Evidence) haveAllReplicasAnswered() bool {
	return !slices.ContainsFunc(e.Replicas, func(replica *Witness) bool { return len(replica.Spans) == 0 })
}

// closeGap reports whether the gap before span is closed. Only sources that are
// complete themselves count, and their gaps are older, so newcomers cannot vouch for
// each other. F+1 of them have every confirmed write. All but 2, or else all that are
// still listed, include a holder of every record on 3 holders. The latter needs every present
// replica and Displaced too, since a removed source may have displaced a holder. In a full set, a complete
// later replica stands in for one removed source: a server can be complete without such a
// record only if it was a replica at the write, and those are one too few.
func (e *Evidence) closeGap(span *Span) bool {
	epoch, shortfall := span.First-1, Shortfall{SourceCount: len(span.Sources), isDescribed: span.IsDescribed()}
	missingListedCount, missingRemovedCount := 0, 0
	for _, source := range span.Sources {
		isComplete := e.IsComplete(source.Witness, epoch)
		if isComplete {
			shortfall.CompleteCount++
		} else if own := source.Witness.findSpan(epoch); own == nil || !own.IsDescribed() {
			shortfall.Unanswered = append(shortfall.Unanswered, source)
		}
		switch {
		case isComplete && source.Witness.Incarnation == source.Incarnation:
		case source.IsListed:
			missingListedCount++
		default:
			missingRemovedCount++
		}
		if !source.IsListed {
			shortfall.RemovedCount++
		}
	}
	unreadDisplaced := listUnanswered(span.Displaced)
	if missingRemovedCount > SpareCount {
		shortfall.Unanswered = append(shortfall.Unanswered, unreadDisplaced...)
	}
	isClosed := func() bool {
		hasThinRecords := missingListedCount+missingRemovedCount <= SpareCount ||
			missingListedCount == 0 && e.haveAllReplicasAnswered() && len(unreadDisplaced) == 0 && !span.IsDisplacedOutdated
		return shortfall.CompleteCount >= e.GetSourceQuorum() && len(span.Sources) > 0 && hasThinRecords
	}
	for _, replica := range e.Replicas {
		if !isClosed() && !slices.ContainsFunc(span.Sources, func(s Source) bool { return s.Witness == replica }) && e.IsComplete(replica, epoch) {
			if shortfall.CompleteCount++; span.IsFull {
				missingRemovedCount = max(missingRemovedCount-1, 0)
			}
		}
	}
	if !isClosed() {
		e.Shortfalls = append(e.Shortfalls, shortfall)
		return false
	}
	return true
}
