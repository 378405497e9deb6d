package lookup

import (
	"errors"
	"fmt"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// prefixExtension is the bits added after a truncated reply.
	prefixExtension = 2
	// maxPrefixLength keeps most of the position secret from a server that
	// reports truncation falsely.
	maxPrefixLength = 64
	// walkAttempt is the attempt in which a walk looks beyond the replica set.
	walkAttempt = 3
)

var errNoReply = errors.New("the call timed out or was refused")

// server is a search's exchange with one server.
type server struct {
	isWaiting bool
	hopCount  int
	// received is the context of its last reply, or nil.
	received *wire.Context
	// answerEpoch is the view of answer, or 0 if there is none.
	answerEpoch     view.Epoch
	answer          answer
	minPrefixLength int
	// isBlocker means that its last reply had no authority.
	isBlocker bool
}

// directSearch reads a keyspace that the reader speaks. It walks until it has
// the view of the key's region, then asks the replica set.
type directSearch struct {
	lookup   *lookup
	router   *routing.Router
	scheme   record.Scheme
	position keyspace.Position
	view     *view.View
	replicas []identity.Endpoint
	servers  map[identity.Endpoint]*server
	walk     *routing.Walk
	// viewHopCount is that of the server that supplied view, or 0 if it was cached.
	viewHopCount int
	// nextIndex is where in replicas the next round of queries starts.
	nextIndex int
}

func startDirectSearch(l *lookup, scheme record.Scheme) *directSearch {
	s := &directSearch{lookup: l, router: l.Router, scheme: scheme, position: scheme.Locate(l.multihash), servers: map[identity.Endpoint]*server{}}
	if s.updateView(); len(s.replicas) == 0 {
		s.startWalk()
	}
	return s
}

func (s *directSearch) stop() {
	if s.walk != nil {
		s.walk.Stop()
	}
}

func (s *directSearch) getServer(endpoint identity.Endpoint) *server {
	if s.servers[endpoint] == nil {
		s.servers[endpoint] = &server{hopCount: s.viewHopCount + 1}
	}
	return s.servers[endpoint]
}

func (s *directSearch) startWalk() {
	s.walk = s.router.StartWalk(routing.WalkOptions{
		Version: s.scheme.Version(),
		Target:  s.position,
		OnSend: func(to identity.Endpoint, query *wire.Query) {
			s.getServer(to).hopCount = s.walk.GetHopCount(to)
			s.prepareQuery(to, query)
		},
		OnReply: func(from identity.Endpoint, reply *routing.Reply) { s.handleReply(from, reply, nil) },
		OnDone: func(result routing.WalkResult) {
			if len(result.Closest) == 0 && s.lookup.getPolicy().Populated.Contains(s.scheme.Version()) {
				s.router.Reseed(s.scheme.Version())
			}
		},
	})
}

// updateView switches to the newest known view and asks its replicas.
func (s *directSearch) updateView() {
	v := s.router.Directory.FindView(s.scheme.Version(), s.position)
	if v == nil || s.view != nil && v.Epoch <= s.view.Epoch {
		return
	}
	s.stop()
	s.view, s.replicas = v, nil
	for _, index := range v.SelectReplicas(s.position) {
		s.replicas = append(s.replicas, v.Members[index].Endpoint)
	}
	s.askReplicas()
}

func (s *directSearch) hasAnswered(state *server) bool {
	return state.answerEpoch == s.view.Epoch && s.lookup.isCurrent(state.answer)
}

// askReplicas asks the replicas that have no current answer. While enough of them
// lack authority to prevent a quorum, it asks only that many again: servers that
// are catching up must not also serve every lookup again and again.
func (s *directSearch) askReplicas() {
	blockerCount, pollCount := 0, config.MinHolderCount
	for _, endpoint := range s.replicas {
		if state := s.getServer(endpoint); state.isBlocker {
			if blockerCount++; state.isWaiting {
				pollCount--
			}
		}
	}
	isBlocked := blockerCount >= config.MinHolderCount
	for range s.replicas {
		endpoint := s.replicas[s.nextIndex%len(s.replicas)]
		s.nextIndex++
		switch state := s.servers[endpoint]; {
		case state.isWaiting || s.hasAnswered(state):
		case !isBlocked || state.received == nil:
			s.ask(endpoint, nil)
		case state.isBlocker && pollCount > 0:
			pollCount--
			s.ask(endpoint, nil)
		}
	}
	s.nextIndex += config.MinHolderCount // the next poll starts at other blockers
}

func (s *directSearch) prepareQuery(to identity.Endpoint, query *wire.Query) {
	state := s.getServer(to)
	state.isWaiting = true
	s.lookup.recordRequest(TracedRequest{Server: to, Keyspace: s.scheme.Version(), HopCount: state.hopCount})
	query.Context = s.router.Directory.NewContext(s.scheme.Version(), s.view, state.received)
	if state.received != nil && state.received.ViewEpoch == 0 {
		query.Context.View = nil // the server is in another region
	}
	query.Prefix = keyspace.NewPrefix(s.position, max(query.Prefix.Len(), state.minPrefixLength))
	query.NeedsView, query.Read = true, s.lookup.newRead()
}

// continuation is where a server's previous page ended.
type continuation struct {
	after record.ClaimID
	// epoch is the view under which all earlier pages were authoritative, or 0.
	epoch view.Epoch
	// answer is that of the first page.
	answer answer
}

func (s *directSearch) ask(to identity.Endpoint, previous *continuation) {
	query := s.router.NewQuery(s.scheme.Version(), s.position)
	if s.prepareQuery(to, query); previous != nil {
		query.Read.After = &previous.after
	}
	s.router.SendQuery(to, query, func(reply *routing.Reply) { s.handleReply(to, reply, previous) })
}

func (s *directSearch) handleReply(from identity.Endpoint, reply *routing.Reply, previous *continuation) {
	state, l := s.getServer(from), s.lookup
	if state.isWaiting = false; reply == nil || l.isDone {
		l.traceReply(from, s.scheme.Version(), errNoReply)
		return
	}
	traced := l.traceReply(from, s.scheme.Version(), nil)
	l.hasReply = true
	state.received = &reply.Context
	if reply.IsRefused && reply.IsLeased && reply.IsCountable {
		l.refusers[from.ID] = true
	}
	page := s.openPage(reply.Groups)
	isUsable := page == nil || l.addPage(page, state.hopCount, traced)
	if traced != nil {
		traced.ContactCount, traced.HasView = len(reply.Contacts), reply.Context.View != nil
		traced.Reason = s.describeReply(from, reply, page, isUsable)
		traced.IsAuthoritative = traced.Reason == ""
	}
	if !isUsable {
		state.received = nil // ask again
		return
	}
	var epoch view.Epoch
	if reply.IsCountable && !reply.IsRefused && !l.isRefused() && reply.Authoritative.Contains(s.position) && (previous == nil || previous.epoch == reply.Context.ViewEpoch) {
		epoch = reply.Context.ViewEpoch
	}
	first := answer{sendTime: s.router.Uptime() - reply.RoundTrip, policySequence: reply.Context.PolicySequence}
	if previous != nil {
		first = previous.answer
	}
	hasRecovered := state.isBlocker && epoch != 0
	state.isBlocker = !reply.Authoritative.Contains(s.position)
	switch {
	case page == nil && reply.IsTruncated:
		state.minPrefixLength = reply.Query.Prefix.Len() + prefixExtension
		if state.minPrefixLength <= maxPrefixLength {
			s.ask(from, previous)
		} else {
			state.minPrefixLength = 0
		}
	case page != nil && page.HasMore && len(page.Claims) > 0:
		if len(l.collector.records) < l.options.Limit {
			s.ask(from, &continuation{after: page.Claims[len(page.Claims)-1].ClaimID, epoch: epoch, answer: first})
		}
	case epoch != 0:
		state.answerEpoch, state.answer = epoch, first
		l.answerHopCount = max(l.answerHopCount, state.hopCount)
	}
	if l.evaluate(); l.isDone {
		return
	}
	if s.view == nil {
		s.viewHopCount = state.hopCount
	}
	if s.updateView(); hasRecovered {
		s.askReplicas()
	}
	// A replica with an older view or policy is handed the newer one, once, without delay.
	isBehind := s.view != nil && reply.Context.ViewEpoch != 0 &&
		(reply.Context.ViewEpoch < s.view.Epoch || reply.Context.PolicySequence < s.router.Directory.GetPolicy().Sequence)
	if sent := &reply.Query.Context; isBehind && !state.isWaiting && sent.View == nil && sent.Policy == nil {
		s.ask(from, nil)
	}
	l.evaluate()
}

// openPage returns the page of the searched position, or nil.
func (s *directSearch) openPage(groups []record.Group) *record.Page {
	for _, group := range groups {
		var page record.Page
		if data, isMatch := s.scheme.Open(s.router.Network.ID, s.position, group); isMatch && codec.Decode(data, &page) == nil {
			return &page
		}
	}
	return nil
}

// countReplicas returns how many replicas have replied, and how many of those
// with authority under the present view.
func (s *directSearch) countReplicas() (repliedCount, answerCount int) {
	for _, endpoint := range s.replicas {
		if state := s.servers[endpoint]; state != nil && state.received != nil {
			if repliedCount++; s.hasAnswered(state) {
				answerCount++
			}
		}
	}
	return repliedCount, answerCount
}

func (s *directSearch) getProof() proof {
	quorum := s.router.Network.GetAbsenceQuorum(len(s.replicas))
	switch repliedCount, answerCount := s.countReplicas(); {
	case answerCount >= quorum:
		return proofExhaustive
	case answerCount > s.router.Network.FaultCount || repliedCount >= quorum:
		return proofAdequate
	}
	return proofNone
}

func (s *directSearch) retry(attempt int) {
	s.updateView()
	repliedCount, _ := s.countReplicas()
	// A keyspace that cannot prove absence has nothing more to give once it has replied.
	if complete := s.lookup.getPolicy().Complete; complete != 0 && !complete.Contains(s.scheme.Version()) && s.getProof() == proofAdequate && !s.lookup.isRefused() {
		return
	}
	s.askReplicas()
	// The cached view may be stale, or a record may be on servers that are not members.
	if (s.walk == nil || !s.walk.IsRunning()) && (repliedCount == 0 || attempt == walkAttempt) {
		s.startWalk()
	}
}

func (s *directSearch) describe() string {
	if s.view == nil {
		return "no server has a signed membership list"
	}
	repliedCount, answerCount := s.countReplicas()
	return fmt.Sprintf("%d of %d replicas replied, %d of them with authority, and %d are needed",
		repliedCount, len(s.replicas), answerCount, s.router.Network.GetAbsenceQuorum(len(s.replicas)))
}
