package lookup

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup/proof"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

// A replica that has missed a withdrawal still lists the claim, and the pages of the others need not have
// that withdrawal. So a claim is settled only once so many replicas have listed it, or have reported no
// withdrawal of it, that none can be confirmed. A complete result has only settled claims.

// claimCheck is the state of one replica's check of one claim.
type claimCheck uint8

const (
	checkUnsent claimCheck = iota
	checkPending
	checkFailed
	checkAnswered
)

// claimWitness is what one replica has said about the claims of the key.
type claimWitness struct {
	// pages has the distinct pages with claims that it has sent or named.
	pages []*record.Page
	// firstPage saves most lookups an allocation for each replica.
	firstPage [1]*record.Page
	checks    map[record.ClaimID]claimCheck
}

func (w *claimWitness) addPage(page *record.Page) {
	if page != nil && len(page.Claims) > 0 && !slices.Contains(w.pages, page) {
		if w.pages == nil {
			w.pages = w.firstPage[:0]
		}
		w.pages = append(w.pages, page)
	}
}

func (w *claimWitness) setChecks(claims []record.ClaimID, check claimCheck) {
	if w.checks == nil {
		w.checks = map[record.ClaimID]claimCheck{}
	}
	for _, claim := range claims {
		w.checks[claim] = check
	}
}

// replicaMask has a bit for each index in a replica set.
type replicaMask uint32

// tallyClaims returns, for each claim, the witnesses that have listed it or have answered its check.
func tallyClaims(witnesses []*claimWitness) map[record.ClaimID]replicaMask {
	pageMasks, masks := map[*record.Page]replicaMask{}, map[record.ClaimID]replicaMask{}
	for index, witness := range witnesses {
		for _, page := range witness.pages {
			pageMasks[page] |= 1 << index
		}
		for claim, check := range witness.checks {
			if check == checkAnswered {
				masks[claim] |= 1 << index
			}
		}
	}
	for page, mask := range pageMasks {
		for i := range page.Claims {
			masks[page.Claims[i].ClaimID] |= mask
		}
	}
	return masks
}

// listUnsettledClaims returns those behind the providers and addresses of the result.
func (l *lookup) listUnsettledClaims() (claims []record.ClaimID) {
	for _, r := range l.collector.records {
		claim, newest := r.Entry.Claim.ClaimID, l.collector.getNewest(r).Entry.Claim.ClaimID
		if !l.settledClaims[claim] {
			claims = append(claims, claim)
		}
		if newest != claim && !l.settledClaims[newest] {
			claims = append(claims, newest)
		}
	}
	return claims
}

func (l *lookup) markSettled(claim record.ClaimID) {
	if l.settledClaims == nil {
		l.settledClaims = map[record.ClaimID]bool{}
	}
	l.settledClaims[claim] = true
}

// getSettlementQuorum returns a majority of replicaCount, and at least F+1, which intersect every write quorum.
func (l *lookup) getSettlementQuorum(replicaCount int) int {
	return min(max(l.Router.Network.GetQuorums().GetSourceQuorum(), replicaCount/2+1), replicaCount)
}

func (s *directSearch) listWitnesses() []*claimWitness {
	witnesses := make([]*claimWitness, len(s.replicas))
	for index, state := range s.replicas {
		witnesses[index] = &state.witness
	}
	return witnesses
}

// settleBy takes a witness for each replica of one keyspace, and settles the claims that have a quorum of them.
// It returns the result of tallyClaims.
func (l *lookup) settleBy(witnesses []*claimWitness) map[record.ClaimID]replicaMask {
	quorum, masks := l.getSettlementQuorum(len(witnesses)), tallyClaims(witnesses)
	for claim, mask := range masks {
		if bits.OnesCount32(uint32(mask)) >= quorum {
			l.markSettled(claim)
		}
	}
	return masks
}

// listSettlingSearches returns the searches whose replicas decide: those with a quorum that counts, or else all.
func (l *lookup) listSettlingSearches() []*directSearch {
	var all, proven []*directSearch
	for _, s := range l.searches {
		if direct, isDirect := s.(*directSearch); isDirect && direct.isReading && !direct.isStopped && len(direct.replicas) > 0 {
			if all = append(all, direct); direct.canProve() && direct.getProof() >= proof.Adequate {
				proven = append(proven, direct)
			}
		}
	}
	if len(proven) > 0 {
		return proven
	}
	return all
}

// settleClaims sends the checks that the unsettled claims need, and reports whether the result should wait
// for one. It asks only in the latest keyspace, whose servers learn least from a claim.
func (l *lookup) settleClaims() (isWaiting bool) {
	var latest *directSearch
	var tally map[record.ClaimID]replicaMask
	for _, latest = range l.listSettlingSearches() {
		tally = l.settleBy(latest.listWitnesses())
	}
	unsettled := l.listUnsettledClaims()
	if len(unsettled) == 0 || latest == nil || latest.scheme.Version() < l.getVersion() && !latest.checkPolicy() {
		return false
	}
	for index, state := range latest.replicas {
		for claims := range slices.Chunk(state.witness.selectUnasked(unsettled, tally, index), wire.MaxCheckedClaimCount) {
			l.progressTime = l.Router.Uptime()
			latest.checkWithdrawals(state.Endpoint, &state.witness, claims, l.evaluate)
		}
	}
	return latest.isAwaitingChecks()
}

// selectUnasked returns those of claims that the witness at index of tally has neither listed nor been asked about.
func (w *claimWitness) selectUnasked(claims []record.ClaimID, tally map[record.ClaimID]replicaMask, index int) []record.ClaimID {
	return slices.DeleteFunc(slices.Clone(claims), func(claim record.ClaimID) bool { return tally[claim]&(1<<index) != 0 || w.checks[claim] != checkUnsent })
}

// checkWithdrawals asks a replica for the withdrawals of claims, and applies them. A failed
// check is not repeated, since fewer replicas must answer than have just answered a read.
func (s *directSearch) checkWithdrawals(to identity.Endpoint, witness *claimWitness, claims []record.ClaimID, done func()) {
	l, version := s.lookup, s.scheme.Version()
	witness.setChecks(claims, checkPending)
	request := &wire.WithdrawalCheck{Context: s.router.Directory.NewContext(version, nil, nil), Claims: claims}
	l.recordRequest(request, TracedRequest{Server: to, Keyspace: version, HopCount: s.viewHopCount + 1})
	host.Call(s.router, to, request, s.router.Network.RequestTimeout, func(reply *wire.WithdrawalCheckReply, err error) {
		traced := l.traceReply(request, err)
		// A server that does not know the request has said all it can in its pages.
		if failure, isFailure := errors.AsType[*wire.Failure](err); err == nil || isFailure && failure.Reason == wire.FailureUnsupported {
			witness.setChecks(claims, checkAnswered)
		} else {
			witness.setChecks(claims, checkFailed)
		}
		if err == nil && !l.isDone {
			if l.addPage(&record.Page{Withdrawals: reply.Withdrawals}, 0, traced); traced != nil {
				traced.Reason = "the request was for the withdrawals of claims that most replicas lack"
			}
		}
		done()
	})
}

func (s *directSearch) isAwaitingChecks() bool {
	for _, state := range s.replicas {
		for _, check := range state.witness.checks {
			if check == checkPending {
				return true
			}
		}
	}
	return false
}
