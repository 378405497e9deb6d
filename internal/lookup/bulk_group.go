package lookup

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	maxGroupSize = wire.MaxMorePrefixCount + 1
	// maxPagePrefixCount keeps the pages of one request within one reply.
	maxPagePrefixCount = 16
	// maxPageRoundCount is the different pages of one key that a group fetches.
	maxPageRoundCount = 4
	// viewSourceCount is the replicas that attach a newer view to their replies.
	viewSourceCount = 2
	// resolveConcurrency bounds the walks of one group.
	resolveConcurrency = 4
)

// bulkGroup reads adjacent keys of one keyspace: the digests from all their replicas,
// and then each page that those name from one of them.
type bulkGroup struct {
	bulk      *bulkLookup
	router    *routing.Router
	version   keyspace.Version
	keys      []*bulkKey
	searches  []*bulkSearch
	startTime time.Duration
	// signatures belongs to offloaded work while that runs.
	signatures signatureCache
	// round is nil while the group waits for no request.
	round       *bulkRound
	roundCount  int
	roundTrips  []time.Duration
	digestCount int
	// arrived has the requests whose replies the searches have not seen.
	arrived  []*bulkRequest
	demand   flow.Demand
	expanded expandedReply
}

// bulkRound is requests that were sent together.
type bulkRound struct {
	requestCount, pendingCount int
	timer                      *host.Timer
}

// bulkRequest is one query. Its searches ascend by position, and share a view.
type bulkRequest struct {
	server   identity.Endpoint
	searches []*bulkSearch
	// prefixIndexes has the index of each search's prefix in the query.
	prefixIndexes []int
	reply         *routing.Reply
}

type requestKey struct {
	server identity.PeerID
	view   *view.View
}

// requestList collects the requests of one round, in the order of their first searches.
type requestList struct {
	requests []*bulkRequest
	open     map[requestKey]*bulkRequest
}

func (list *requestList) addSearch(server identity.Endpoint, s *bulkSearch, maxCount int) {
	key := requestKey{server.ID, s.view}
	request := list.open[key]
	if request == nil || len(request.searches) == maxCount {
		request = &bulkRequest{server: server, searches: make([]*bulkSearch, 0, maxPagePrefixCount)}
		list.open[key], list.requests = request, append(list.requests, request)
	}
	request.searches = append(request.searches, s)
}

func newBulkGroup(b *bulkLookup, keys []*bulkKey) *bulkGroup {
	return &bulkGroup{bulk: b, router: b.Router, version: b.versions[0], keys: keys}
}

func (g *bulkGroup) start() {
	views, hasFailed := make([]*view.View, len(g.keys)), false
	host.ForEach(len(g.keys), resolveConcurrency, func(index int, finish func()) {
		key := g.keys[index]
		if l := g.bulk.getLookup(key); hasFailed || !g.bulk.canSend(l, g.version) || !l.needsKeyspace(g.version) {
			finish()
			return
		}
		g.router.ResolveSerially(g.version, key.position, func(v *view.View, _ []identity.Endpoint) {
			views[index], hasFailed = v, hasFailed || v == nil
			finish()
		})
	}, func() {
		g.startTime = g.router.Uptime()
		g.readDigests(views)
	})
}

func (g *bulkGroup) readDigests(views []*view.View) {
	list := requestList{open: map[requestKey]*bulkRequest{}}
	for index, key := range g.keys {
		if views[index] == nil {
			g.bulk.finishKey(key, nil)
			continue
		}
		s := newBulkSearch(g, key, views[index])
		g.searches = append(g.searches, s)
		for _, replica := range s.replicas {
			list.addSearch(replica, s, maxGroupSize)
		}
	}
	g.digestCount = len(list.requests)
	g.startRound(list.requests, true)
}

// readPages asks as few servers as it can for one unknown page of each key.
func (g *bulkGroup) readPages() {
	list := requestList{open: map[requestKey]*bulkRequest{}}
	var previous identity.Endpoint
	for _, s := range g.searches {
		if len(s.unjudged) == 0 || s.needsNextPage {
			continue
		}
		request := list.open[requestKey{previous.ID, s.view}]
		if request == nil || len(request.searches) == maxPagePrefixCount || !slices.ContainsFunc(s.unjudged, func(read bulkRead) bool { return read.server.Endpoint == previous }) {
			previous = s.unjudged[g.router.Random().IntN(len(s.unjudged))].server.Endpoint
		}
		list.addSearch(previous, s, maxPagePrefixCount)
	}
	if g.roundCount > maxPageRoundCount || g.bulk.isStopped {
		list.requests = nil
	}
	g.startRound(list.requests, false)
}

// startRound ends the group if there is no request.
func (g *bulkGroup) startRound(requests []*bulkRequest, needsDigests bool) {
	if len(requests) == 0 {
		g.checkClaims()
		return
	}
	round := &bulkRound{requestCount: len(requests), pendingCount: len(requests), timer: host.NewTimer(g.router, g.finishRound)}
	g.round = round
	g.roundCount++
	round.timer.Schedule(g.router.Network.RequestTimeout)
	viewSourceCounts := map[*view.View]int{}
	for _, request := range requests {
		query, v := g.newQuery(request, needsDigests), request.searches[0].view
		viewSourceCounts[v]++
		query.NeedsView = needsDigests && viewSourceCounts[v] <= viewSourceCount
		g.router.SendQuery(request.server, query, func(reply *routing.Reply, err error) {
			if request.reply = reply; err == nil && len(reply.MoreAnswers) <= len(query.Read.MorePrefixes) {
				g.addReply(request)
			}
			// An absence quorum can do without a tenth of the replicas.
			if round.pendingCount--; round == g.round && round.pendingCount == 0 {
				g.finishRound()
			} else if round == g.round && needsDigests && round.pendingCount <= round.requestCount/10 {
				round.timer.Schedule(g.router.GetHedgeDelay())
			}
		})
	}
}

func (g *bulkGroup) newQuery(request *bulkRequest, needsDigests bool) *routing.Query {
	first := request.searches[0]
	query := g.router.NewQuery(g.version, first.position)
	query.Context = g.router.Directory.NewContext(g.version, first.view, g.bulk.outdated[request.server.ID])
	query.Read = &wire.Read{ReaderVersion: g.bulk.getVersion(), NeedsDigests: needsDigests}
	query.Priority, query.Demand = flow.DrawPriority(g.router.Random()), &g.demand
	query.CanSend = func() bool { return g.demand.IsAwaited() && g.bulk.canSend(first.lookup, g.version) }
	if query.Timeout = g.router.Network.RequestTimeout; needsDigests {
		query.Read.Salt = record.NewPageSalt()
	}
	last := query.Prefix
	request.prefixIndexes = make([]int, len(request.searches))
	for index, s := range request.searches {
		if !last.Contains(s.position) {
			last = keyspace.NewPrefix(s.position, last.Len())
			query.Read.MorePrefixes = append(query.Read.MorePrefixes, last)
		}
		request.prefixIndexes[index] = len(query.Read.MorePrefixes)
	}
	return query
}

func (g *bulkGroup) addReply(request *bulkRequest) {
	reply := request.reply
	if g.arrived = append(g.arrived, request); reply.Query.Read.NeedsDigests {
		g.roundTrips = append(g.roundTrips, reply.RoundTrip)
	}
	if received := &reply.Context; received.ViewEpoch != 0 && received.ViewEpoch < request.searches[0].view.Epoch || received.PolicySequence < g.router.Directory.GetPolicy().Sequence {
		g.bulk.outdated[request.server.ID] = received
	} else {
		delete(g.bulk.outdated, request.server.ID)
	}
}

// finishRound verifies the new pages beside the callbacks, and then judges the replies.
func (g *bulkGroup) finishRound() {
	g.round.timer.Stop()
	g.round = nil
	for _, request := range g.arrived {
		for index, s := range request.searches {
			s.addRead(request, request.prefixIndexes[index])
		}
	}
	g.arrived = nil
	judgeReads := func() {
		for _, s := range g.searches {
			s.judgeReads()
		}
		g.readPages()
	}
	if !slices.ContainsFunc(g.searches, func(s *bulkSearch) bool { return len(s.fetched) > 0 }) {
		judgeReads()
		return
	}
	network, now := g.router.Network.ID, g.router.Now()
	g.router.Offload(func() { g.checkSignatures(network, now) }, judgeReads)
}

// checkSignatures fills signatures for the fetched pages, with one joint check of their claims if all are valid. It blocks.
func (g *bulkGroup) checkSignatures(network identity.NetworkID, now time.Time) {
	visitPages := func(visit func(multihash []byte, page *record.Page)) {
		for _, s := range g.searches {
			for _, read := range s.fetched {
				if read.page != nil {
					visit(s.key.multihash, read.page)
				}
			}
		}
	}
	var messages []identity.SignedMessage
	var inputs [][]byte
	visitPages(func(multihash []byte, page *record.Page) {
		for _, claim := range page.Claims {
			messages, inputs = append(messages, claim.NewSignedMessage(network, multihash)), append(inputs, newClaimInput(claim, multihash))
		}
	})
	if identity.VerifyBatch(messages) {
		for _, input := range inputs {
			g.signatures.check(input, func() bool { return true })
		}
	}
	visitPages(func(multihash []byte, page *record.Page) {
		newCollector(network, multihash, &g.signatures).addPage(page, now, g.bulk.limit)
	})
}

// checkClaims ends the group once no claim needs a further check.
func (g *bulkGroup) checkClaims() {
	pendingCount := 0
	finishCheck := func() {
		if pendingCount--; pendingCount == 0 {
			g.checkClaims()
		}
	}
	for _, s := range g.searches {
		pendingCount += s.checkClaims(finishCheck)
	}
	if pendingCount == 0 {
		g.finish()
	}
}

func (g *bulkGroup) finish() {
	g.demand.Abandon()
	for _, s := range g.searches {
		s.settle()
		g.bulk.judgeKey(s.key, !s.needsNextPage)
	}
	roundTrip := time.Duration(-1)
	if slices.Sort(g.roundTrips); len(g.roundTrips) > g.digestCount/2 {
		roundTrip = g.roundTrips[g.digestCount/2]
	}
	g.bulk.window.addSample(g.startTime, g.router.Uptime(), roundTrip)
	g.bulk.runningCount--
	g.bulk.startGroups()
}
