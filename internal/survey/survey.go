// Package survey measures the health of a keyspace: for evenly spaced keys, how
// many replicas answer, and how many can prove absence.
package survey

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// cellBitCount is the length of a cell's prefix.
	cellBitCount = 6
	// CellCount is the number of equal ranges in which a keyspace is sampled.
	CellCount = 1 << cellBitCount
	// CacheLifetime is how long a process reuses a Result, which bounds the traffic that its callers can cause.
	CacheLifetime = 5 * time.Second
	// queryConcurrency lets a few dozen silent servers time out together.
	queryConcurrency = 64
)

// Health compares a number of servers with the quorum that needs them.
type Health string

// The values of Health.
const (
	// Healthy means that every replica counts.
	Healthy Health = "healthy"
	// Degraded means that some do not, and the rest are a quorum.
	Degraded Health = "degraded"
	// Failing means that there is no quorum.
	Failing Health = "failing"
)

// Cell describes the replica set of the key in the middle of a range.
type Cell struct {
	Prefix       string `json:"prefix"`
	ReplicaCount int    `json:"replica_count"`
	// LiveCount is the replicas that read their store on request.
	LiveCount int `json:"live_count"`
	// AuthoritativeCount is those that also hold a lease and cover every epoch. If they
	// are a source quorum, it includes those that only have gaps, which a reader closes.
	AuthoritativeCount int `json:"authoritative_count"`
	// FullCount is the live replicas whose stores are at their quota.
	FullCount int `json:"full_count,omitempty"`
	// Replicas compares the other live ones with the write quorum.
	Replicas Health `json:"replicas"`
	// Coverage compares AuthoritativeCount with the absence quorum. It is at least Degraded if the key filters prove absence.
	Coverage Health `json:"coverage"`

	conditionalCount int
}

// Keyspace is the survey of one keyspace.
type Keyspace struct {
	Keyspace keyspace.Version `json:"keyspace"`
	// IsRequired means that writes or proofs of absence depend on the keyspace.
	IsRequired bool   `json:"is_required"`
	Cells      []Cell `json:"cells"`
}

// Result is the end of a survey.
type Result struct {
	Keyspaces []Keyspace `json:"keyspaces"`
	// IsStale means that no leader answered, so some replica sets are those of an
	// earlier survey.
	IsStale bool `json:"is_stale"`
	// Remedy is that of wire.NetworkStatus.
	Remedy string `json:"remedy,omitempty"`
}

// sample is one key and the view of its region.
type sample struct {
	key  keyspace.Position
	view *view.View
}

// Surveyor takes replica sets from the coordinators, so it needs no routing
// table. It runs as callbacks of its host, one survey at a time.
type Surveyor struct {
	Host       host.Host
	Client     *membership.Client
	Parameters *config.Parameters
	// samples has CellCount samples for each keyspace of the last membership.
	samples  [][]sample
	required keyspace.Versions
	remedy   string
}

// Run surveys every keyspace that has members or is required. It fails only if the coordinators
// have never given it a membership.
func (s *Surveyor) Run(done func(Result, error)) {
	s.fetchMembership(func(err error) {
		if s.samples == nil {
			done(Result{}, err)
			return
		}
		result := Result{Keyspaces: make([]Keyspace, len(s.samples)), IsStale: err != nil, Remedy: s.remedy}
		host.ForEach(len(s.samples), len(s.samples), func(index int, finish func()) {
			s.queryReplicas(s.samples[index], func(surveyed Keyspace) {
				result.Keyspaces[index] = surveyed
				finish()
			})
		}, func() { done(result, nil) })
	})
}

// fetchMembership replaces s.samples, unless it fails.
func (s *Surveyor) fetchMembership(done func(error)) {
	membership.CallCoordinator(s.Client, &wire.GetStatus{}, s.Parameters.RequestTimeout, func(status *wire.NetworkStatus, err error) {
		if err != nil {
			done(err)
			return
		}
		required := status.InstalledPolicy.Required | cmp.Or(status.InstalledPolicy.Complete, status.InstalledPolicy.Populated)
		surveyed := required
		for _, counts := range status.Keyspaces {
			surveyed |= keyspace.NewVersions(counts.Keyspace)
		}
		versions := surveyed.List()
		fetched := make([][]sample, len(versions))
		host.ForEach(len(fetched)*CellCount, 1, func(index int, finish func()) {
			if err != nil {
				finish()
				return
			}
			samples := &fetched[index/CellCount]
			key := keyspace.Position{byte(index%CellCount)<<(8-cellBitCount) | 1<<(7-cellBitCount)}
			if count := len(*samples); count > 0 && (*samples)[count-1].view.Prefix.Contains(key) {
				*samples = append(*samples, sample{key, (*samples)[count-1].view})
				finish()
				return
			}
			request := &wire.GetHistory{Keyspace: versions[index/CellCount], Position: key, Epoch: status.Epoch}
			membership.CallCoordinator(s.Client, request, s.Parameters.RequestTimeout, func(history *wire.History, historyErr error) {
				if err = historyErr; err == nil {
					*samples = append(*samples, sample{key, &history.View})
				}
				finish()
			})
		}, func() {
			if err == nil {
				s.samples, s.required, s.remedy = fetched, required, status.Remedy
			}
			done(err)
		})
	})
}

// replica is a server and the cells in whose replica sets it is.
type replica struct {
	endpoint    identity.Endpoint
	cellIndexes []int
}

func (s *Surveyor) queryReplicas(samples []sample, done func(Keyspace)) {
	surveyed := Keyspace{Keyspace: samples[0].view.Keyspace, IsRequired: s.required.Contains(samples[0].view.Keyspace), Cells: make([]Cell, len(samples))}
	var replicas []replica
	indexes := map[identity.PeerID]int{}
	for cellIndex, sample := range samples {
		surveyed.Cells[cellIndex] = Cell{Prefix: keyspace.NewPrefix(sample.key, cellBitCount).String(), ReplicaCount: sample.view.GetReplicaCount()}
		for _, memberIndex := range sample.view.SelectReplicas(sample.key) {
			endpoint := sample.view.Members[memberIndex].Endpoint
			index, exists := indexes[endpoint.ID]
			if !exists {
				index, replicas = len(replicas), append(replicas, replica{endpoint: endpoint})
				indexes[endpoint.ID] = index
			}
			replicas[index].cellIndexes = append(replicas[index].cellIndexes, cellIndex)
		}
	}
	isLive := map[identity.PeerID]bool{}
	host.ForEach(len(replicas), queryConcurrency, func(index int, finish func()) {
		s.queryReplica(replicas[index], samples, &surveyed, func(hasAnswered bool) {
			isLive[replicas[index].endpoint.ID] = hasAnswered
			finish()
		})
	}, func() {
		p := s.Parameters
		for i := range surveyed.Cells {
			cell := &surveyed.Cells[i]
			cell.Replicas = rateHealth(cell.LiveCount-cell.FullCount, cell.ReplicaCount, p.GetQuorums().GetWriteQuorum(samples[i].view.GetReplicaCountWithSuspects()))
			if cell.ReplicaCount < p.GetQuorums().GetMinMemberCount() {
				cell.Replicas = Failing
			}
			if cell.AuthoritativeCount >= p.GetQuorums().GetSourceQuorum() {
				cell.AuthoritativeCount += cell.conditionalCount
			}
			cell.Coverage = rateHealth(cell.AuthoritativeCount, cell.ReplicaCount, p.GetQuorums().GetAbsenceQuorum(cell.ReplicaCount))
		}
		s.rateFilters(samples, &surveyed, isLive, func() { done(surveyed) })
	})
}

// queryReplica asks about the first cell of r, and then about the cells that the
// reply does not vouch for. A server that fails is not asked again.
func (s *Surveyor) queryReplica(r replica, samples []sample, surveyed *Keyspace, done func(hasAnswered bool)) {
	if len(r.cellIndexes) == 0 {
		done(true)
		return
	}
	asked := r.cellIndexes[0]
	host.Call(s.Host, r.endpoint, wire.NewHealthQuery(surveyed.Keyspace, samples[asked].key), s.Parameters.RequestTimeout, func(reply *wire.QueryReply, err error) {
		if err != nil {
			done(false)
			return
		}
		r.cellIndexes = slices.DeleteFunc(r.cellIndexes, func(index int) bool {
			isAuthoritative := reply.Authoritative.Contains(samples[index].key)
			if isAuthoritative {
				surveyed.Cells[index].AuthoritativeCount++
			} else if index == asked && reply.Standing != nil && reply.Standing.Conditional.Contains(samples[index].key) {
				surveyed.Cells[index].conditionalCount++
			}
			isAnswered := isAuthoritative || index == asked
			if isAnswered {
				if surveyed.Cells[index].LiveCount++; reply.FullStore != nil {
					surveyed.Cells[index].FullCount++
				}
			}
			return isAnswered
		})
		s.queryReplica(r, samples, surveyed, done)
	})
}

func rateHealth(count, replicaCount, quorum int) Health {
	switch {
	case count < quorum:
		return Failing
	case count < replicaCount:
		return Degraded
	}
	return Healthy
}
