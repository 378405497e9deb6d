package proof

import (
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/view"
)

// Server is what one server's replies prove about the key.
type Server struct {
	Endpoint identity.Endpoint
	// hasReplied means that the lookup has the page of its last reply to a read.
	hasReplied bool
	// evidence is that of its last complete read that had any.
	evidence Evidence
	// witness is evidence in the terms of the view of witnessEpoch, or empty if that is 0.
	witness      quorum.Witness
	witnessEpoch view.Epoch
	// namedCount is the servers that its gaps have added to the tracker.
	namedCount int
	filter     filterEvidence
}

// GetEvidence returns that of the server's last complete read that had any.
func (s *Server) GetEvidence() *Evidence { return &s.evidence }

// HasWitness reports whether witness, from a result of JudgeGaps, stands for this server.
func (s *Server) HasWitness(witness *quorum.Witness) bool { return witness == &s.witness }

// HasDescribedGap reports whether another read would name the same sources for the latest
// gap of a replica that HasAnswered. It must follow a JudgeGaps that did not return nil.
func (s *Server) HasDescribedGap() bool {
	return len(s.witness.Spans) > 0 && s.witness.Spans[len(s.witness.Spans)-1].IsDescribed()
}

// Tracker collects the evidence of one keyspace for one key.
type Tracker struct {
	Keyspace  keyspace.Version
	Position  keyspace.Position
	Rules     quorum.Rules
	Freshness *Freshness
	// NewServer returns a zero Server, which the caller may embed in state of its own. The
	// result of call n has index n. Gaps add servers too.
	NewServer func() *Server

	view     *view.View
	replicas []*Server
	// servers includes replicas. A list of this length is faster than a map.
	servers []*Server
	// gaps caches the result of JudgeGaps, or is nil.
	gaps *quorum.Evidence
	// hasPage means that some server has had a page of the key, and hasClearFilter that some filter has lacked it.
	hasPage, hasClearFilter bool
}

// AddServer returns the index of endpoint, which it adds if it is new.
func (t *Tracker) AddServer(endpoint identity.Endpoint) (index int) {
	for index, server := range t.servers {
		if server.Endpoint.ID[0] == endpoint.ID[0] && server.Endpoint == endpoint {
			return index
		}
	}
	server := t.NewServer()
	server.Endpoint, t.servers = endpoint, append(t.servers, server)
	return len(t.servers) - 1
}

func (t *Tracker) getServer(endpoint identity.Endpoint) *Server {
	index := t.AddServer(endpoint)
	return t.servers[index]
}

// SetView switches to a newer view. replicas is the key's replica set in v, in any order.
func (t *Tracker) SetView(v *view.View, replicas []identity.Endpoint) {
	t.view, t.replicas, t.gaps = v, make([]*Server, len(replicas)), nil
	t.servers = slices.Grow(t.servers, len(replicas))
	for i, endpoint := range replicas {
		t.replicas[i] = t.getServer(endpoint)
	}
}

// AddRead returns the evidence of read and the pages before it, which counts for server once no page is left.
func (t *Tracker) AddRead(server *Server, read Read) Evidence {
	e := t.newEvidence(&read)
	server.hasReplied = true
	t.addFilterEvidence(server, &read, &e)
	isComplete := !read.IsTruncatedBeforeKey() && !read.HasNextPage()
	if isComplete && (!e.isEmpty() || e.isRead && server.evidence.isEmpty()) {
		t.setEvidence(server, e)
	}
	return e
}

// AddUnusableRead notes a reply whose page the lookup lacks or cannot judge.
func (t *Tracker) AddUnusableRead(server *Server) { server.hasReplied = false }

// HasLapsed reports whether server has answered as a replica, but that answer is no longer current.
func (t *Tracker) HasLapsed(server *Server) bool {
	return server.evidence.isReplica && !t.Freshness.IsCurrent(server.evidence.answer)
}

// ForgetEvidence discards what server's reads have proven.
func (t *Tracker) ForgetEvidence(server *Server) { t.setEvidence(server, Evidence{}) }

func (t *Tracker) setEvidence(server *Server, e Evidence) {
	server.evidence, server.witness, server.witnessEpoch, t.gaps = e, quorum.Witness{}, 0, nil
}

// HasAnswered reports whether server has answered as a replica of the present view,
// with authority or with gaps.
func (t *Tracker) HasAnswered(server *Server) bool {
	return server.evidence.isReplica && server.evidence.viewEpoch == t.view.Epoch && t.Freshness.IsCurrent(server.evidence.answer)
}

// IsCounted reports whether a replica's answer counts towards the absence quorum.
// gaps is the latest result of JudgeGaps.
func (t *Tracker) IsCounted(server *Server, gaps *quorum.Evidence) bool {
	if server.evidence.isWithheld() {
		return t.haveAllAnswered() && gaps.HasReadAllListed()
	}
	return t.HasAnswered(server) && (server.evidence.IsAuthoritative() || gaps.IsComplete(&server.witness, t.view.Epoch))
}

func (t *Tracker) haveAllAnswered() bool {
	return !slices.ContainsFunc(t.replicas, func(server *Server) bool { return !t.HasAnswered(server) })
}

// CountReplicas returns how many replicas have replied, and how many of those
// count towards the absence quorum.
func (t *Tracker) CountReplicas() (repliedCount, answerCount int) {
	gaps := t.JudgeGaps()
	for _, server := range t.replicas {
		if server.hasReplied {
			if repliedCount++; t.IsCounted(server, gaps) {
				answerCount++
			}
		}
	}
	return repliedCount, answerCount
}

// GetLevel judges the replies so far. isPageMissing means that some server has named a
// first page which the lookup is still fetching.
func (t *Tracker) GetLevel(isPageMissing bool) Level {
	neededCount := t.Rules.GetAbsenceQuorum(len(t.replicas))
	switch repliedCount, answerCount := t.CountReplicas(); {
	case isPageMissing:
	case answerCount >= neededCount || t.IsAbsentFromFilters():
		return Exhaustive
	case repliedCount >= neededCount:
		return Adequate
	}
	return None
}

// HasConfirmedRecords reports whether F+1 replicas that cover every epoch of the view have
// replied, with or without authority.
func (t *Tracker) HasConfirmedRecords() bool {
	count, gaps := 0, t.JudgeGaps()
	for _, server := range t.replicas {
		if epochs := server.evidence.epochs; t.IsCounted(server, gaps) || len(epochs) > 0 && epochs[0].First == 0 && epochs[0].Last >= t.view.Epoch {
			count++
		}
	}
	return count >= t.Rules.GetSourceQuorum()
}
