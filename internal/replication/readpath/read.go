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

// read is the state of one query that asks for records.
type read struct {
	*ReadHandler
	*wire.Read
	query    *wire.Query
	network  identity.NetworkID
	prefix   keyspace.Prefix
	pageSize int
	cutoff   int64
	snapshot membership.Snapshot
	dormancy dormancyCheck
}

// Answer adds to reply the view and the records that query asks for, and sends it.
func (h *ReadHandler) Answer(query *wire.Query, reply *wire.QueryReply, send func(wire.Message)) {
	if query.Read == nil || reply.IsRefused {
		send(h.addContext(query, reply))
		return
	}
	r := read{
		ReadHandler: h, Read: query.Read, query: query, network: h.Router.Network.ID, prefix: query.Prefix, pageSize: firstPageSize, cutoff: h.Router.GetRetentionCutoff(),
		snapshot: h.Member.NewSnapshot(), dormancy: h.newDormancyCheck(),
	}
	if len(r.Multihash) > 0 {
		r.prefix = keyspace.NewPrefix(h.Scheme.Locate(r.Multihash), keyspace.BitCount)
	}
	if r.prefix.Len() == keyspace.BitCount || r.After != nil {
		r.pageSize = record.MaxPageSize
	}
	// Health queries keep the estimate current on a server without readers.
	if h.updateKeyEstimate(r.cutoff); !query.IsHealthQuery() && r.readFromMemory(reply) {
		send(r.addAuthority(reply))
	} else if send = replica.Admit(&h.ReadLoad, 1, maxReadLoad, send); send != nil {
		r.readFromStore(reply, send)
	}
}

func (h *ReadHandler) addContext(query *wire.Query, reply *wire.QueryReply) *wire.QueryReply {
	if reply.Context = h.NewReplyContext(&query.Context, query.Prefix); !query.NeedsView {
		reply.Context.View = nil
	} else if reply.Context.View != nil {
		reply.MemberRoundTrips = h.Router.GetMemberRoundTrips(reply.Context.View)
		reply.MemberPrekeys = h.Router.GetMemberPrekeys(reply.Context.View, query.Prefix.First())
	}
	if isListingQuery(query) && (h.Member.HasLeft() || h.Member.IsUnvalidatedAfterLeave()) {
		reply.Context.ViewEpoch = 0 // it is no suspect, so no listing check may count it
	}
	if isListingQuery(query) && !h.Member.IsValidated() {
		reply.Unvalidated = &wire.Unvalidated{}
	}
	reply.PrefixLength = h.suggestPrefixLength()
	return reply
}

// readFromStore works on a copy of r, so that a read from memory needs no allocation.
func (r *read) readFromStore(reply *wire.QueryReply, send func(wire.Message)) {
	offloaded := *r
	var err error
	r.Router.Offload(func() {
		if offloaded.NeedsDigests && offloaded.OmitsHashes {
			err = offloaded.readLabels(reply)
		} else {
			err = offloaded.readPages(reply)
		}
	}, func() {
		if err != nil {
			send(offloaded.NewStoreFailure(err))
		} else {
			send(offloaded.addAuthority(reply))
		}
	})
}

// addAuthority completes reply, once it has the records.
func (r *read) addAuthority(reply *wire.QueryReply) *wire.QueryReply {
	query, prefix, snapshot := r.query, r.prefix, r.snapshot
	if r.dormancy.count > 0 {
		snapshot = snapshot.OmitKeys(r.dormancy.keys)
		r.OnShortDeadline()
	}
	reply.Authoritative = r.getReadAuthority(query, snapshot)
	narrowed := replica.NarrowKeys(reply.Authoritative, prefix)
	reply.Standing = r.recovery.NewStanding(query, prefix, snapshot, narrowed)
	reply.Requirements = r.recovery.NewRequirements(reply.Standing, prefix, snapshot)
	if query.Prefix.Len() < keyspace.BitCount { // else it is a health query, and a survey needs all keys
		r.Member.RecordRead()
		if reply.Authoritative = narrowed; r.dormancy.count == 0 {
			reply.Filter = r.selectFilterAnswer(r.Read, prefix, narrowed)
		}
	}
	return r.addContext(query, reply)
}

// readLabels adds to reply a label for each position under prefix. It blocks.
func (r *read) readLabels(reply *wire.QueryReply) error {
	reply.Labels = make([]record.PageLabel, 0, 2*anonymityKeyCount)
	return r.Records.ScanOffsets(r.prefix, -1, func(offset uint64) bool {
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
func (r *read) readPages(reply *wire.QueryReply) error {
	encoder, _ := pageEncoders.Get().(*pageEncoder)
	defer pageEncoders.Put(encoder)
	var hasher record.PageHasher
	expectedCount := 2 * anonymityKeyCount
	if r.prefix.Len() == keyspace.BitCount {
		expectedCount = 1
	}
	if r.NeedsDigests {
		hasher, reply.Digests = record.NewPageHasher(r.network, r.Salt), make([]record.PageDigest, 0, expectedCount)
	} else {
		reply.Groups = make([]record.Group, 0, expectedCount)
	}
	size, visitCount := 0, 0
	return r.Records.ReadPages(r.prefix, r.After, r.pageSize, r.cutoff, func(records []record.Record, hasMore bool) bool {
		visitCount++
		reply.IsTruncated = len(reply.Groups)+len(reply.Digests) == wire.MaxGroupCount || size >= maxReplySize || visitCount > maxVisitCount || r.dormancy.count == maxDormantCount
		if reply.IsTruncated {
			return false
		}
		if records, hasMore = r.dormancy.removeDormant(records, hasMore); len(records) == 0 {
			return true
		}
		encoded := encoder.encode(records, hasMore)
		if size += len(encoded); r.NeedsDigests {
			reply.Digests = append(reply.Digests, record.PageDigest{Label: record.GetPageLabel(records[0].Position), Hash: hasher.ComputeHash(encoded)})
		} else {
			reply.Groups = append(reply.Groups, r.Scheme.Seal(r.network, records[0].Position, encoded))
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
