package convert

import (
	"bytes"
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// page is the first records of a range.
type page struct {
	// records ascends by ID.
	records []record.Record
	// next is the lower bound of the rest of the range, or nil if there is none.
	next []byte
}

// limit ends the page before bound, unless it ends earlier.
func (p *page) limit(bound []byte) {
	if p.next == nil || bytes.Compare(bound, p.next) < 0 {
		p.next = bound
	}
	p.records = slices.DeleteFunc(p.records, func(r record.Record) bool { return !(record.Range{Upper: p.next}).Contains(r.ID()) })
}

// merge adds records, of which it keeps the preferred lease for each ID, and at most wire.MaxScanCount.
func (p *page) merge(records []record.Record) {
	p.records = slices.Concat(p.records, records)
	slices.SortStableFunc(p.records, func(a, b record.Record) int {
		switch order := record.CompareRecords(a, b); {
		case order != 0:
			return order
		case a.Lease.Outlasts(b.Lease):
			return -1
		case b.Lease.Outlasts(a.Lease):
			return 1
		}
		return 0
	})
	p.records = slices.CompactFunc(p.records, func(a, b record.Record) bool { return record.CompareRecords(a, b) == 0 })
	if len(p.records) > wire.MaxScanCount {
		p.limit(new(p.records[wire.MaxScanCount].ID())[:])
	} else if p.next != nil {
		p.limit(p.next)
	}
}

// pageReader completes a server's own page with what the other replicas have. All but 2 replicas of
// each key must answer, so the result has every record on 3 holders. The server covers all earlier
// epochs of these keys, so it also has those of former replicas.
type pageReader struct {
	router *routing.Router
	holder *replica.Replica
	view   *view.View
	// bounds is those of local, which is the server's own page.
	bounds record.Range
	local  []record.Record
	cutoff int64
	result page
}

// readPage passes to done the first records in bounds, as an absence quorum holds them.
func readPage(router *routing.Router, holder *replica.Replica, bounds record.Range, done func(*page, *wire.Failure)) {
	snapshot := holder.Member.NewSnapshot()
	now, _ := router.GetTimeBounds() // a fast clock must not empty the page
	r := &pageReader{router: router, holder: holder, view: holder.Member.GetView(), bounds: bounds, cutoff: now.UnixMilli()}
	prefix, isCovered := findCoveredPrefix(getPosition(bounds.Lower), holder.Member.GetSampledKeys(snapshot))
	refusal := wire.NewFailure(wire.FailureRefused, "this server may lack records at the start of the range")
	if !isCovered {
		done(nil, refusal)
		return
	}
	if end := record.NewPrefixRange(prefix).Upper; len(end) > 0 && (len(bounds.Upper) == 0 || bytes.Compare(end, bounds.Upper) < 0) {
		r.bounds.Upper, r.result.next = end, end
	}
	var err error
	router.Offload(func() { err = r.readLocal() }, func() {
		if _, isStillCovered := holder.Member.GetSampledKeys(snapshot).Classify(prefix); err != nil {
			done(nil, newStoreFailure(holder.Scheme.Version()))
		} else if !isStillCovered {
			done(nil, refusal)
		} else {
			r.readReplicas(prefix, done)
		}
	})
}

func getPosition(bound []byte) (position keyspace.Position) {
	copy(position[:], bound)
	return position
}

// findCoveredPrefix returns the shortest prefix of position that lies in covered.
func findCoveredPrefix(position keyspace.Position, covered keyspace.Set) (prefix keyspace.Prefix, exists bool) {
	for length := range keyspace.BitCount + 1 {
		prefix = keyspace.NewPrefix(position, length)
		if hasAny, hasAll := covered.Classify(prefix); hasAll || !hasAny {
			return prefix, hasAll
		}
	}
	return prefix, false
}

// readLocal blocks.
func (r *pageReader) readLocal() error {
	err := r.holder.Records.Scan(r.bounds, r.cutoff, func(stored *record.Record) bool {
		r.local = append(r.local, *stored)
		return len(r.local) <= wire.MaxScanCount
	})
	if r.result.merge(r.local); r.result.next != nil {
		r.local, r.bounds.Upper = slices.Clone(r.result.records), r.result.next
	}
	return err
}

// readReplicas ends once at most 2 replicas are outstanding or have failed, or when all have ended.
func (r *pageReader) readReplicas(prefix keyspace.Prefix, done func(*page, *wire.Failure)) {
	keys, self := prefix.Set(), r.router.GetSelf().Endpoint.ID
	if len(r.bounds.Upper) > 0 {
		first := getPosition(r.bounds.Lower)
		keys = keys.Intersect(keyspace.NewPrefix(first, first.CountCommonBits(new(getPosition(r.bounds.Upper)))).Set())
	}
	var failedKeys []keyspace.Set
	pendingCount, isDone := 1, false
	finishReplica := func() {
		switch pendingCount--; {
		case isDone || pendingCount > 0 && pendingCount+len(failedKeys) >= quorum.MinHolderCount:
		case keyspace.SelectAtLeast(quorum.MinHolderCount, failedKeys).IsEmpty():
			isDone = true
			done(&page{slices.Clone(r.result.records), r.result.next}, nil)
		default:
			done(nil, wire.NewFailure(wire.FailureRefused, "%d replicas of the range did not answer", len(failedKeys)))
		}
	}
	for index := range r.view.Members {
		member := &r.view.Members[index]
		shared := r.view.GetKeys(member).Intersect(keys)
		if shared.IsEmpty() || member.Endpoint.ID == self {
			continue
		}
		pendingCount++
		r.readReplica(member.Endpoint, shared, func(isRead bool) {
			if !isRead {
				failedKeys = append(failedKeys, shared)
			}
			finishReplica()
		})
	}
	finishReplica()
}

// readReplica sends one digest of the local records in keys, and lists them only if that differs. done runs in a later callback.
func (r *pageReader) readReplica(server identity.Endpoint, keys keyspace.Set, done func(isRead bool)) {
	request := wire.Reconcile{
		Context: r.router.Directory.NewContext(r.view.Keyspace, r.view, nil), Keys: keys, Cutoff: r.cutoff, Salt: r.router.Random().Uint64(), Purpose: wire.PurposeSample,
	}
	local := slices.DeleteFunc(slices.Clone(r.local), func(stored record.Record) bool { return !keys.Contains(stored.Position) })
	digest, list := reconcile.DescribeRecords(local, r.bounds, request.Salt, r.cutoff)
	comparison, listing := request, request
	comparison.Parts, listing.Parts, listing.NeedsRecords = []wire.Part{digest}, []wire.Part{list}, true
	timeout := wire.GetTimeout(r.router.Network.RequestTimeout, wire.MaxScanCount)
	host.Call(r.router, server, &comparison, r.router.Network.RequestTimeout, func(reply *wire.ReconcileReply, err error) {
		if err != nil || len(reply.Differences) == 0 {
			done(err == nil)
			return
		}
		host.Call(r.router, server, &listing, timeout, func(reply *wire.ReconcileReply, err error) {
			if err != nil {
				done(false)
			} else {
				r.addReply(reply, done)
			}
		})
	})
}

// addReply merges the records of reply into the result. An invalid claim, which its provider may have written, is left out.
func (r *pageReader) addReply(reply *wire.ReconcileReply, done func(isRead bool)) {
	validator := r.holder.NewCopyValidator()
	var records []record.Record
	var end []byte
	var defect error
	r.router.Offload(func() {
		if records, defect = validator.ParseCopies(&reply.Batch); defect == nil && len(records) > 0 {
			end = slices.Concat(new(records[len(records)-1].ID())[:], []byte{0})
			records, defect = validator.RemoveLate(validator.RemoveInvalidClaims(records))
		}
	}, func() {
		if defect != nil || reply.IsTruncated && end == nil || slices.ContainsFunc(records, func(added record.Record) bool { return !r.bounds.Contains(added.ID()) }) {
			done(false)
			return
		}
		for _, verified := range records { // the server's own claim of that ID may be invalid
			if index, exists := slices.BinarySearchFunc(r.result.records, verified, record.CompareRecords); exists {
				r.result.records[index].Entry = verified.Entry
			}
		}
		if r.result.merge(records); reply.IsTruncated {
			r.result.limit(end)
		}
		done(true)
	})
}
