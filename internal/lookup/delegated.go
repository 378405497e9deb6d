package lookup

import (
	"fmt"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/wire"
)

// delegatedHedgeFactor allows for the walk and the read that a delegate makes.
const delegatedHedgeFactor = 4

// delegatedSearch has servers of a later version read their keyspace. Their
// records are verified like any others; only absence rests on their word.
type delegatedSearch struct {
	delegation      *routing.Delegation
	exhaustiveCount int
}

func startDelegatedSearch(l *lookup, version keyspace.Version) *delegatedSearch {
	s, router := &delegatedSearch{}, l.Router
	try := func(delegate identity.Endpoint, report func(isSuccess bool)) {
		request := &wire.DelegatedRead{Context: router.Directory.NewContext(version, nil, &wire.Context{}), Read: *l.newRead()}
		sendTime := router.Uptime()
		l.requestCount++
		host.Call(router, delegate, request, 2*router.Network.RequestTimeout, func(reply *wire.DelegatedReadReply, err error) {
			if err != nil || l.isDone {
				report(false)
				return
			}
			isExhaustive := router.Directory.Absorb(&reply.Context) && reply.IsExhaustive && !l.isRefused()
			if isExhaustive {
				s.exhaustiveCount++
			}
			l.noteResponder(delegate.ID, reply.Time, router.Uptime()-sendTime)
			l.addPage(&reply.Page)
			l.evaluate()
			report(isExhaustive)
		})
	}
	s.delegation = router.StartDelegation(version, l.Schemes[0].Locate(l.multihash), delegatedHedgeFactor*router.GetHedgeDelay(), try)
	return s
}

func (s *delegatedSearch) getProof() proof {
	if s.exhaustiveCount >= wire.DelegateCount {
		return proofExhaustive
	}
	return proofNone
}

// retry does nothing, because the delegation has its own timer.
func (*delegatedSearch) retry(int) {}

func (s *delegatedSearch) stop() { s.delegation.Stop() }

func (s *delegatedSearch) describe() string {
	return fmt.Sprintf("%d upgraded servers proved absence there, and %d are needed", s.exhaustiveCount, wire.DelegateCount)
}
