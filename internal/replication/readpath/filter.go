package readpath

import (
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/wire"
)

// needsFilterAnswer reports whether read asks for one, or the server is a leased replica under prefix outside authoritative.
func (h *ReadHandler) needsFilterAnswer(read *wire.Read, prefix keyspace.Prefix, authoritative keyspace.Set) bool {
	if read.After != nil || read.NeedsFilter {
		return read.After == nil
	}
	return authoritative != keyspace.FullSet() && h.Member.IsLeased() && !replica.NarrowKeys(h.Member.GetKeys(), prefix).Subtract(authoritative).IsEmpty()
}

// selectFilterAnswer returns the answer that the reply to read has, or nil. While other replicas lack authority,
// readers need the filters of nearly all, so an answer that nobody has asked for saves them a round trip.
func (h *ReadHandler) selectFilterAnswer(read *wire.Read, prefix keyspace.Prefix, authoritative keyspace.Set) *wire.FilterAnswer {
	switch {
	case h.needsFilterAnswer(read, prefix, authoritative):
		return h.newFilterAnswer(prefix)
	case read.After == nil && len(read.MorePrefixes) == 0 && !authoritative.IsEmpty() && h.HasRecoveringNeighbor():
		if answer := h.newFilterAnswer(prefix); answer != nil && !answer.IsTruncated { // which would cause another read
			return answer
		}
	}
	return nil
}

// newFilterAnswer lists the filter's entries under prefix. It returns nil if the filter can rule out none of those keys.
// The coverage, the lease and the entries are those of one callback, since the filter is in memory.
func (h *ReadHandler) newFilterAnswer(prefix keyspace.Prefix) *wire.FilterAnswer {
	filter, cutoff := h.Records.GetFilter(), h.Router.GetRetentionCutoff()
	if filter.GetFullUntil() > cutoff {
		return nil
	}
	answer := h.Member.NewFilterAnswer(func(keys keyspace.Set) keyspace.Set { return replica.NarrowKeys(keys, prefix) })
	if answer == nil || len(answer.Coverage) == 0 && answer.Leased.IsEmpty() {
		return nil
	}
	bounds := keyfilter.NewRange(prefix)
	filter.Scan(bounds.First, bounds.Last, cutoff, func(entry keyfilter.Entry) bool {
		if answer.IsTruncated = len(answer.Labels) == wire.MaxFilterLabelCount; answer.IsTruncated {
			answer.Labels = nil
		} else {
			answer.Labels = append(answer.Labels, entry.Fingerprint.GetLabel(prefix.Len()))
		}
		return !answer.IsTruncated
	})
	return answer
}
