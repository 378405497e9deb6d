package readpath

import (
	"math"
	"sync"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// anonymityKeyCount is the number of keys that a reader's prefix should match.
	anonymityKeyCount = 8
	// firstPageSize keeps a popular key from inflating the replies for its neighbours.
	firstPageSize = 16
	// maxReplySize bounds the groups of a reply, but for the last one.
	maxReplySize = 64 << 10
	// maxVisitCount bounds the work of a read among positions that yield no groups.
	maxVisitCount = 2 * wire.MaxGroupCount
)

// suggestPrefixLength estimates wire.QueryReply.PrefixLength from this server's
// share of the keyspace. A shorter prefix than the region's would hide nothing,
// since the servers that a reader asks reveal the region.
func (h *ReadHandler) suggestPrefixLength() int {
	v := h.Member.GetView()
	if v == nil || len(v.Members) == 0 {
		return 0
	}
	serverCount := math.Ldexp(float64(len(v.Members)), v.Prefix.Len())
	keyCount := float64(h.Records.GetCount()-h.RetainedCount) * serverCount / float64(v.GetReplicaCount())
	keyCount = min(keyCount, h.keyEstimate.keyCount)
	return int(math.Round(math.Log2(max(2*serverCount, keyCount/anonymityKeyCount))))
}

// Answer adds to reply the view and the records that query asks for, and sends it.
func (h *ReadHandler) Answer(query *wire.Query, reply *wire.QueryReply, send func(wire.Message)) {
	finish := func() {
		if reply.Context = h.NewReplyContext(&query.Context, query.Prefix); !query.NeedsView {
			reply.Context.View = nil
		} else if reply.Context.View != nil {
			reply.MemberRoundTrips = h.Router.GetMemberRoundTrips(reply.Context.View)
			reply.MemberPrekeys = h.Router.GetMemberPrekeys(reply.Context.View)
		}
		if isListingQuery(query) && (h.Member.HasLeft() || h.Member.IsUnvalidatedAfterLeave()) {
			reply.Context.ViewEpoch = 0 // it is no suspect, so no listing check may count it
		}
		if isListingQuery(query) && !h.Member.IsValidated() {
			reply.Unvalidated = &wire.Unvalidated{}
		}
		reply.PrefixLength = h.suggestPrefixLength()
		send(reply)
	}
	if query.Read == nil || reply.IsRefused {
		finish()
		return
	}
	if send = replica.Admit(&h.ReadLoad, 1, maxReadLoad, send); send == nil {
		return
	}
	prefix, pageSize := query.Prefix, firstPageSize
	if len(query.Read.Multihash) > 0 {
		prefix = keyspace.NewPrefix(h.Scheme.Locate(query.Read.Multihash), keyspace.BitCount)
	}
	if prefix.Len() == keyspace.BitCount || query.Read.After != nil {
		pageSize = record.MaxPageSize
	}
	snapshot, cutoff, network := h.Member.NewSnapshot(), h.Router.GetRetentionCutoff(), h.Router.Network.ID
	// Health queries keep the estimate current on a server without readers.
	sampledPrefix, needsEstimate := h.startKeyEstimate()
	dormancy := dormancyCheck{deadlines: h.NewDeadlines(), retainedKeys: h.GetHiddenSuperset()}
	var keyCount float64
	var err, estimateErr error
	h.Router.Offload(func() {
		if needsEstimate {
			keyCount, estimateErr = estimateKeyCount(h.Records, sampledPrefix, cutoff)
		}
		if query.Read.NeedsDigests && query.Read.OmitsHashes {
			err = h.readLabels(prefix, reply)
		} else {
			err = h.readPages(network, prefix, query.Read, pageSize, cutoff, &dormancy, reply)
		}
	}, func() {
		if needsEstimate && estimateErr == nil {
			h.keyEstimate.keyCount = keyCount
		}
		if err != nil {
			send(h.NewStoreFailure(err))
			return
		}
		if dormancy.hasDormantClaim { // a copy may have come with a stale deadline, so the read vouches for nothing
			snapshot = membership.Snapshot{}
			h.OnShortDeadline()
		}
		reply.Authoritative = h.getReadAuthority(query, snapshot)
		narrowed := replica.NarrowKeys(reply.Authoritative, prefix)
		reply.Standing = h.recovery.NewStanding(query, prefix, snapshot, narrowed)
		reply.Requirements = h.recovery.NewRequirements(reply.Standing, prefix, snapshot)
		if query.Prefix.Len() < keyspace.BitCount { // else it is a health query, and a survey needs all keys
			h.Member.RecordRead()
			if reply.Authoritative = narrowed; !dormancy.hasDormantClaim && h.needsFilterAnswer(query.Read, prefix, narrowed) {
				reply.Filter = h.newFilterAnswer(prefix)
			}
		}
		finish()
	})
}

// readLabels adds to reply a label for each position under prefix. It blocks.
func (h *ReadHandler) readLabels(prefix keyspace.Prefix, reply *wire.QueryReply) error {
	reply.Labels = make([]record.PageLabel, 0, 2*anonymityKeyCount)
	return h.Records.ScanOffsets(prefix, -1, func(offset uint64) bool {
		if reply.IsTruncated = len(reply.Labels) == wire.MaxGroupCount; !reply.IsTruncated {
			reply.Labels = append(reply.Labels, record.GetPageLabel(record.GetFirstPosition(offset)))
		}
		return !reply.IsTruncated
	})
}

// pageEncoder is the buffers of one read.
type pageEncoder struct {
	page    record.Page
	encoded []byte
}

var pageEncoders = sync.Pool{New: func() any { return &pageEncoder{} }}

// encode returns bytes that are valid until the next call.
func (e *pageEncoder) encode(records []record.Record, hasMore bool) []byte {
	e.page.Fill(records, hasMore)
	e.encoded = codec.Append(e.encoded[:0], &e.page)
	return e.encoded
}

// readPages adds to reply a group or a digest for each position under prefix. It blocks.
func (h *ReadHandler) readPages(network identity.NetworkID, prefix keyspace.Prefix, read *wire.Read, pageSize int, cutoff int64, dormancy *dormancyCheck, reply *wire.QueryReply) error {
	encoder, _ := pageEncoders.Get().(*pageEncoder)
	defer pageEncoders.Put(encoder)
	var hasher record.PageHasher
	expectedCount := 2 * anonymityKeyCount
	if prefix.Len() == keyspace.BitCount {
		expectedCount = 1
	}
	if read.NeedsDigests {
		hasher, reply.Digests = record.NewPageHasher(network, read.Salt), make([]record.PageDigest, 0, expectedCount)
	} else {
		reply.Groups = make([]record.Group, 0, expectedCount)
	}
	size, visitCount := 0, 0
	return h.Records.ReadPages(prefix, read.After, pageSize, cutoff, func(records []record.Record, hasMore bool) bool {
		visitCount++
		reply.IsTruncated = len(reply.Groups)+len(reply.Digests) == wire.MaxGroupCount || size >= maxReplySize || visitCount > maxVisitCount
		if records, hasMore = dormancy.removeDormant(records, hasMore); reply.IsTruncated || len(records) == 0 {
			return !reply.IsTruncated
		}
		encoded := encoder.encode(records, hasMore)
		if size += len(encoded); read.NeedsDigests {
			reply.Digests = append(reply.Digests, record.PageDigest{Label: record.GetPageLabel(records[0].Position), Hash: hasher.ComputeHash(encoded)})
		} else {
			reply.Groups = append(reply.Groups, h.Scheme.Seal(network, records[0].Position, encoded))
		}
		return true
	})
}

// isListingQuery reports whether query asks for nothing but the view, as a listing check does.
func isListingQuery(query *wire.Query) bool {
	return query.NeedsView && query.Read == nil && !query.NeedsContacts
}

// maxReadLoad is the reads that may wait for the store.
const maxReadLoad = 512

// getReadAuthority returns the keys in which the read of query, which began at snapshot, proves
// absence by itself. A health query proves nothing, and counts the keys with dependencies too.
func (h *ReadHandler) getReadAuthority(query *wire.Query, snapshot membership.Snapshot) keyspace.Set {
	keys := h.Member.GetAuthority(snapshot)
	if query.Prefix.Len() < keyspace.BitCount {
		for _, dependency := range snapshot.GetDependencies() {
			keys = keys.Subtract(dependency.Keys)
		}
	}
	return keys
}
