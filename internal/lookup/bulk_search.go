package lookup

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup/proof"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// bulkSearch judges the replies for one key of a group.
type bulkSearch struct {
	// directSearch matches digests with pages, and has the tracker. It sends nothing.
	directSearch
	group    *bulkGroup
	key      *bulkKey
	replicas []identity.Endpoint
	// states has the indexes of tracker.
	states []*proof.Server
	// witnesses has those of replicas. It is nil while the key has no claim.
	witnesses []*claimWitness
	// fetched has the reads of pages that are not judged yet, and unjudged those of digests.
	fetched, unjudged []bulkRead
	// lastPage is the last that the lookup has got. Most replicas name the same.
	lastPage *record.Page
	// needsNextPage means that the key has more providers than one page.
	needsNextPage bool
	// hasUnusablePage means that the clock could not judge the expiries of some page.
	hasUnusablePage bool
}

// bulkRead is one server's answer for one prefix.
type bulkRead struct {
	server      *proof.Server
	reply       *routing.Reply
	prefixIndex int
	// page is that of a read in bulkSearch.fetched, or nil.
	page *record.Page
}

func newBulkSearch(g *bulkGroup, key *bulkKey, v *view.View) *bulkSearch {
	l, indexes := key.lookup, v.SelectReplicas(key.position)
	l.collector.signatures = &g.signatures
	s := &bulkSearch{group: g, key: key, replicas: make([]identity.Endpoint, len(indexes)), states: make([]*proof.Server, 0, len(indexes)), unjudged: make([]bulkRead, 0, len(indexes))}
	s.lookup, s.router, s.scheme, s.position, s.view = l, g.router, l.Schemes[g.version-keyspace.BaseVersion], key.position, v
	for i, index := range indexes {
		s.replicas[i] = v.Members[index].Endpoint
	}
	unused := make([]proof.Server, len(indexes))
	s.tracker = proof.Tracker{Keyspace: g.version, Position: key.position, Rules: g.router.Network.GetQuorums(), Freshness: &l.freshness, NewServer: func() *proof.Server {
		if len(unused) == 0 { // a gap names a source
			unused = make([]proof.Server, 1)
		}
		s.states, unused = append(s.states, &unused[0]), unused[1:]
		return s.states[len(s.states)-1]
	}}
	s.tracker.SetView(v, s.replicas)
	return s
}

// expandReply returns the reply that a query for only the prefix of read would have had.
// The result is valid until the next call.
func (g *bulkGroup) expandReply(read *bulkRead) *routing.Reply {
	if read.prefixIndex == 0 {
		return read.reply
	}
	g.expanded.message, g.expanded.reply = *read.reply.QueryReply, *read.reply
	g.expanded.message.ReplaceAnswer(&read.reply.MoreAnswers[read.prefixIndex-1])
	g.expanded.reply.QueryReply = &g.expanded.message
	return &g.expanded.reply
}

// expandedReply is the buffer of expandReply.
type expandedReply struct {
	message wire.QueryReply
	reply   routing.Reply
}

// addRead takes the answer at prefixIndex in the reply to request, if that has so many.
func (s *bulkSearch) addRead(request *bulkRequest, prefixIndex int) {
	if prefixIndex > len(request.reply.MoreAnswers) {
		return
	}
	index := s.tracker.AddServer(request.server)
	read := bulkRead{server: s.states[index], reply: request.reply, prefixIndex: prefixIndex}
	if request.reply.Query.Read.NeedsDigests {
		s.unjudged = append(s.unjudged, read)
		return
	}
	read.page, _ = s.findPage(s.group.expandReply(&read))
	s.fetched = append(s.fetched, read)
	if read.page != nil || !s.group.expandReply(&read).IsTruncated { // else the page that it has named is still missing
		s.unjudged = slices.DeleteFunc(s.unjudged, func(other bulkRead) bool { return other.server == read.server })
	}
}

// judgeReads keeps only the digests of unknown pages.
func (s *bulkSearch) judgeReads() {
	s.lookup.freshness.RecordReply(s.group.version)
	for i := range s.fetched {
		s.judgeRead(&s.fetched[i], s.group.expandReply(&s.fetched[i]), s.fetched[i].page)
	}
	s.fetched = nil
	s.unjudged = slices.DeleteFunc(s.unjudged, func(read bulkRead) bool {
		reply := s.group.expandReply(&read)
		page, isMissing := s.findPage(reply)
		if !isMissing {
			s.judgeRead(&read, reply, page)
		}
		return !isMissing
	})
}

func (s *bulkSearch) judgeRead(read *bulkRead, reply *routing.Reply, page *record.Page) {
	l := s.lookup
	if page != nil && page != s.lastPage {
		s.lastPage, s.hasUnusablePage = page, !l.addPage(page, 1, nil) || s.hasUnusablePage
	}
	judged := proof.Read{QueryReply: reply.QueryReply, SendTime: reply.SendTime, IsCountable: reply.IsCountable && !l.isRefused(), ReadPrefixLength: reply.Query.Prefix.Len(), Page: page}
	s.tracker.AddRead(read.server, judged)
	s.addWitnessPage(read.server.Endpoint, page)
	s.needsNextPage = s.needsNextPage || judged.HasNextPage()
}

func (s *bulkSearch) addWitnessPage(from identity.Endpoint, page *record.Page) {
	if page == nil || len(page.Claims) == 0 {
		return
	}
	if index := slices.Index(s.replicas, from); index >= 0 {
		s.getWitnesses()[index].addPage(page)
	}
}

func (s *bulkSearch) getWitnesses() []*claimWitness {
	if s.witnesses == nil {
		unused := make([]claimWitness, len(s.replicas))
		s.witnesses = make([]*claimWitness, len(unused))
		for index := range unused {
			s.witnesses[index] = &unused[index]
		}
	}
	return s.witnesses
}

// checkClaims settles what the pages can, and asks the replicas that have answered about the other claims. It returns
// the number of requests, and runs done after each.
func (s *bulkSearch) checkClaims(done func()) (requestCount int) {
	l := s.lookup
	if len(l.collector.records) == 0 || len(l.collector.records) >= l.options.Limit || !s.isExhaustive() {
		return 0
	}
	tally := l.settleBy(s.getWitnesses())
	unsettled := l.listUnsettledClaims()
	if len(unsettled) == 0 || !s.group.bulk.canSend(l, s.group.version) {
		return 0
	}
	for index, witness := range s.witnesses {
		if !s.tracker.HasAnswered(s.states[s.tracker.AddServer(s.replicas[index])]) {
			continue
		}
		for claims := range slices.Chunk(witness.selectUnasked(unsettled, tally, index), wire.MaxCheckedClaimCount) {
			s.checkWithdrawals(s.replicas[index], witness, claims, done)
			requestCount++
		}
	}
	return requestCount
}

// isExhaustive reports whether the reads are an exhaustive proof under the newest view.
func (s *bulkSearch) isExhaustive() bool {
	newest := s.router.Directory.FindView(s.group.version, s.position)
	isPageMissing := len(s.unjudged) > 0 || s.hasUnusablePage || s.needsNextPage
	return newest != nil && newest.Epoch == s.view.Epoch && s.tracker.GetLevel(isPageMissing) == proof.Exhaustive
}

// settle replaces the search by its proof, if that is exhaustive.
func (s *bulkSearch) settle() {
	l, g := s.lookup, s.group
	if l.dropExpired(); !s.isExhaustive() {
		return
	}
	l.searches[g.version] = &settledSearch{&l.freshness, proof.Answer{SendTime: g.startTime, PolicySequence: s.router.Directory.GetPolicy().Sequence, Keyspace: g.version}}
}

// settledSearch is an exhaustive proof, which lasts as long as the oldest of its answers counts.
type settledSearch struct {
	freshness *proof.Freshness
	oldest    proof.Answer
}

func (s *settledSearch) getProof() proof.Level {
	if s.freshness.IsCurrent(s.oldest) {
		return proof.Exhaustive
	}
	return proof.None
}

func (*settledSearch) retry(int)           {}
func (*settledSearch) pause(time.Duration) {}
func (*settledSearch) stop()               {}
func (*settledSearch) isSuspended() bool   { return false }
func (*settledSearch) describe() string    { return "" }
