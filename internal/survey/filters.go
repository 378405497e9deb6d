package survey

import (
	"slices"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/wire"
)

// rateFilters rates each failing cell Degraded if the key filters of its replicas rule out content that
// was never announced. It asks only the servers of isLive, since the others would time out again.
func (s *Surveyor) rateFilters(samples []sample, surveyed *Keyspace, isLive map[identity.PeerID]bool, done func()) {
	host.ForEach(len(samples), queryConcurrency/keyspace.ReplicaCount, func(index int, finish func()) {
		cell, key, v := &surveyed.Cells[index], samples[index].key, samples[index].view
		minCount := s.Parameters.GetQuorums().GetFilterAbsenceQuorum(cell.ReplicaCount)
		if cell.Coverage != Failing || cell.LiveCount < minCount {
			finish()
			return
		}
		replicas := slices.DeleteFunc(v.SelectReplicas(key), func(member int) bool { return !isLive[v.Members[member].Endpoint.ID] })
		var leased []coverage.Epochs
		host.ForEach(len(replicas), len(replicas), func(rank int, finishQuery func()) {
			query := wire.NewHealthQuery(surveyed.Keyspace, key)
			query.Prefix, query.Read.NeedsFilter = keyspace.NewPrefix(key, keyfilter.BitCount), true
			host.Call(s.Host, v.Members[replicas[rank]].Endpoint, query, s.Parameters.RequestTimeout, func(reply *wire.QueryReply, err error) {
				if err == nil && reply.Filter != nil && reply.Filter.Leased.Contains(key) {
					leased = append(leased, reply.Filter.Coverage.FindEpochs(key))
				}
				finishQuery()
			})
		}, func() {
			if len(leased) >= minCount && coverage.IsCoveredByQuorum(leased, quorum.FilterSourceQuorum, v.Epoch) {
				cell.Coverage = Degraded
			}
			finish()
		})
	}, done)
}
