package reconcile

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/sketch"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxRemoteCount bounds a count that a server reports, so that sums cannot overflow.
const maxRemoteCount = 1 << 30

// minDeficitDivisor is the inverse of the share of the differences from which a deficit counts.
// Every range whose local list is shorter than its sketch has that share.
const minDeficitDivisor = 5

// stage is what a session knows about a pending range, and so its next step there.
type stage uint8

const (
	// stageStale needs a comparison of digests, because nothing about the server's records is current.
	stageStale stage = iota
	// stageCompared has the server's digest, and perhaps a sketch.
	stageCompared
	// stageDecoded has the symbols that only one side has.
	stageDecoded
	// stageTruncated is the rest of a listed range after a full page. Only the count of the digest is set.
	stageTruncated
	// stageLeasesMoved is complete, unless an entry can have expired before its new lease arrived.
	stageLeasesMoved
)

// difference is a range in which the server had other records than this peer.
type difference struct {
	bounds record.Range
	stage  stage
	remote wire.Digest
	sketch *sketch.Sketch
	// localCount is the local entries at the latest scan.
	localCount int
	// local is the summary that a request has sent, until its reply has been decoded.
	local summary
	// estimatedCount is the symbols that only one side has, by the latest sketch that has not decoded, or 0.
	estimatedCount int
	// sketchCount is the sketches of more than the minimal size that have been asked for these bounds.
	sketchCount int
	// remoteOnly and localOnly are the symbols that have yet to move in stageDecoded.
	remoteOnly, localOnly []uint64
	// minExpiry is the earliest of the server's in stageCompared. Later it is that of the sides that receive a lease.
	minExpiry int64
	// isRechecked means that the range has passed stageLeasesMoved. Every lease from the start of the session has moved then.
	isRechecked bool
	// isStreamed means that the range is part of one that lacked at least minStreamCount records.
	isStreamed bool
}

// newStale returns the difference with which the comparison of bounds, which lie in d, starts again.
func (d *difference) newStale(bounds record.Range) difference {
	return difference{bounds: bounds, isRechecked: d.isRechecked, isStreamed: d.isStreamed}
}

// getDeficit returns by how many entries the server's count exceeds the local one, or 0 if that explains little of the
// difference. Other sources would then not make the two digests equal, so a wait for their pulls would only let writes add to it.
func (d *difference) getDeficit() int {
	if deficit := d.remote.Entries.Count - d.localCount; deficit*minDeficitDivisor > d.estimatedCount {
		return deficit
	}
	return 0
}

// estimateLoad returns the load in the download queue that the next round for d is certain to have, or 0.
func (d *difference) estimateLoad() int {
	switch {
	case d.stage != stageCompared:
	case d.getDeficit() > pageSize:
		return maxRoundLoad
	case d.getDeficit() == 0 && d.estimatedCount > pageSize:
		return maxComparisonLoad
	}
	return 0
}

// needsRecheck is for stageLeasesMoved. Each holder keeps an entry for 2ε after its
// expiry, so none has deleted one that is live at now by this server's clock.
func (d *difference) needsRecheck(now int64) bool { return !d.isRechecked && d.minExpiry <= now }

// newCompared returns d, which is stale, with what the server has reported for a request with cutoff.
func (d *difference) newCompared(reported *wire.Difference, cutoff int64) difference {
	compared := *d
	compared.stage, compared.remote, compared.sketch, compared.minExpiry = stageCompared, reported.Digest, reported.Sketch, cutoff+min(reported.MinLifetime, withdrawalLifetime)
	compared.remote.Entries.Count, compared.remote.Leases.Count = min(reported.Digest.Entries.Count, maxRemoteCount), min(reported.Digest.Leases.Count, maxRemoteCount)
	return compared
}

// findDifferences returns the ranges of r that are still pending after reply, of which this server has stored pulled.
func (s *Session) findDifferences(r *round, reply *wire.ReconcileReply, pulled *pulledPage) (differences []difference, err error) {
	if err := r.checkProgress(reply, pulled); err != nil {
		return nil, err
	}
	remaining, isTruncated, isRepeated := reply.Differences, reply.IsTruncated || pulled.isCut, false
	for index, part := range r.parts {
		switch d := r.locals[index].difference; {
		case !part.IsListed && len(remaining) > 0 && remaining[0].PartIndex == index:
			differences, remaining = append(differences, d.newCompared(&remaining[0], r.cutoff)), remaining[1:]
		case !part.IsListed:
		case r.form == formSelection:
			d = d.advanceDecoded(r.locals[index].selected, pulled, isTruncated)
			differences, isRepeated = append(differences, d), isRepeated || d.stage == stageStale
		case !isTruncated:
		case pulled.last == nil || bytes.Compare(pulled.last[:], part.Range.Lower) < 0:
			differences = append(differences, d)
		case part.Range.Contains(*pulled.last):
			rest := d.newStale(record.Range{Lower: slices.Concat(pulled.last[:], []byte{0}), Upper: part.Range.Upper})
			// More than its count means that the server has gained records since its digest.
			if remainingCount := d.remote.Entries.Count - pulled.entryCount; remainingCount > 0 {
				rest.stage, rest.remote.Entries.Count = stageTruncated, remainingCount
			}
			differences = append(differences, rest)
		}
	}
	if len(remaining) > 0 {
		return nil, errors.New("the server's differences do not match the digests of the request")
	}
	if isRepeated { // one replaced lease is absent from many ranges
		err = s.countRepeat()
	}
	return differences, err
}

// decodeSketches subtracts the local sketches of r from those of its reply, and then runs next. That needs no scan
// and no turn, and fixes what the session must move, so later writes to either store add nothing to it.
func (s *Session) decodeSketches(r *round, differences []difference, next func()) {
	decode := func() error {
		for i := range differences {
			d := &differences[i]
			if local := d.local; d.stage == stageCompared && d.sketch != nil && local.sketch != nil {
				var decoded *sketch.Difference
				if decoded, d.estimatedCount = d.sketch.SubtractSketch(local.sketch); decoded != nil {
					d.setDecoded(s, decoded, local.minExpiry)
				}
			}
			d.local = summary{}
		}
		return nil
	}
	if r.cellCount > maxSplitCount*sketch.MinCellCount {
		s.offload(decode, next)
	} else if s.proceed(decode()) {
		next()
	}
}

// checkProgress fails for a reply that would let a server prolong the session without sending records.
func (r *round) checkProgress(reply *wire.ReconcileReply, pulled *pulledPage) error {
	sentCount := len(reply.Batch.Entries)
	if r.form == formSelection && !pulled.isCut { // countRepeat bounds the cut pages
		sentCount = 0
		for _, local := range r.locals {
			sentCount += len(local.selected) - len(pulled.listAbsent(local.selected))
		}
		sentCount *= 2 // some of a page may match a selector by chance, or expire while it is read
	}
	switch {
	case reply.IsTruncated && sentCount < r.pageSize:
		return fmt.Errorf("the server truncated its reply after %d records, expected %d", len(reply.Batch.Entries), r.pageSize)
	case r.listedDeficit >= pageSize && sentCount < min(r.pageSize, pageSize)/2:
		return fmt.Errorf("the server sent %d records after it reported at least %d more", sentCount, r.listedDeficit)
	}
	return nil
}

// advanceDecoded returns what remains of d after a reply to the selection of selected, which d no longer has.
func (d difference) advanceDecoded(selected []uint64, pulled *pulledPage, isTruncated bool) difference {
	switch absent := pulled.listAbsent(selected); {
	case isTruncated:
		d.remoteOnly = append(absent, d.remoteOnly...)
	case slices.ContainsFunc(absent, isLeaseSymbol):
		// An absent entry has expired or was invalid, but a renewal may have replaced the lease.
		return d.newStale(d.bounds)
	}
	if len(d.remoteOnly)+len(d.localOnly) == 0 {
		d.stage = stageLeasesMoved
	}
	return d
}

// countRepeat fails once the server's leases have changed between two requests more often than renewals explain.
func (s *Session) countRepeat() error {
	const minAllowedCount, roundsPerRepeat = 4, 8
	if s.repeatCount++; s.repeatCount > minAllowedCount+s.RoundCount/roundsPerRepeat {
		return fmt.Errorf("the server has withheld a lease that it had named, in %d of %d requests", s.repeatCount, s.RoundCount)
	}
	return nil
}
