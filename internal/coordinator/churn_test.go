package coordinator

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

var isFullSoak = flag.Bool("full-soak", false, "run TestChurnIsNoSplit at four rates, with default parameters, for at least 48 simulated hours")

const (
	soakServerCount = 60_000
	maxHeldShare    = 0.0005
	// maxIndefiniteShare is for never-announced keys.
	maxIndefiniteShare = 0.0001
	// maxSteadyHeldShare bounds a run longer than H at 30% crashes an hour. A false alarm needs
	// 3 crashes, so the share rises with the third power of the rate.
	maxSteadyHeldShare = 0.0035
	upgradedVersion    = keyspace.BaseVersion + 1
)

// churnModel drives a leader's expiry decisions, its roster and its governor with
// modelled renewals of upgraded servers, so that days take minutes.
type churnModel struct {
	t      *testing.T
	world  *virtual.Network
	leader *leader
	random *rand.Rand
	// crashRate is the share of servers that a new identity replaces in an hour.
	crashRate float64
	nextCrash time.Duration
	running   []identity.PeerID
	joins     []roster.Join
	// silent has the servers that no longer renew and are still listed.
	silent  []silentServer
	spreads []spreadCall
	// renewed is the lease of all running servers.
	renewed lease
}

type silentServer struct {
	id                    identity.PeerID
	renewalTime, stopTime time.Duration
}

// modelSpreadDuration is the time from the end of the probes to the confirmation of a spread.
const modelSpreadDuration = 500 * time.Millisecond

// emptyStoreHost answers the leader's requests for servers without records.
type emptyStoreHost struct {
	host.Host
	model *churnModel
}

func (h emptyStoreHost) Call(server identity.Endpoint, request wire.Message, _ host.CallOptions, done func(wire.Message, error)) (cancel func()) {
	if _, isSpread := request.(*wire.Spread); isSpread {
		h.model.spreads = append(h.model.spreads, spreadCall{server.ID, done})
		return func() {}
	}
	return h.AfterFunc(0, func() { done(&wire.ScanReply{}, nil) })
}

type spreadCall struct {
	id   identity.PeerID
	done func(wire.Message, error)
}

// confirmSpreads answers the last epoch's requests for the servers that ran until their confirmation.
func (m *churnModel) confirmSpreads() {
	hasStopped := map[identity.PeerID]bool{}
	for _, s := range m.silent {
		hasStopped[s.id] = s.stopTime < m.leader.scanTime+m.leader.network.GetProbeTimeout()+modelSpreadDuration
	}
	for _, call := range m.spreads {
		if !hasStopped[call.id] {
			call.done(&wire.SpreadReply{}, nil)
		}
	}
	m.spreads = nil
}

func newChurnModel(t *testing.T, parameters config.Parameters, crashRate float64) *churnModel {
	m := &churnModel{t: t, world: virtual.NewNetwork(1), random: rand.New(rand.NewPCG(1, 2)), crashRate: crashRate}
	network := &config.Network{Parameters: parameters}
	m.leader = &leader{leases: map[*roster.Server]*lease{}, spreadRounds: map[*roster.Server]*spreadRound{}, changes: map[serverKey]*change{}, Coordinator: &Coordinator{
		host: emptyStoreHost{m.world.AddHost(virtual.NewEndpoint(virtual.NewKey(0), 0)), m}, network: network, logger: slog.New(slog.DiscardHandler),
		roster: roster.New(&network.Parameters), governor: migration.NewGovernor(&network.Parameters),
	}}
	m.leader.governor = m.leader.newTermGovernor()
	for range soakServerCount {
		m.running = append(m.running, m.addJoin())
	}
	m.world.Run(network.EpochInterval)
	m.advanceEpoch()
	return m
}

func (m *churnModel) getBase() *roster.Membership {
	return m.leader.roster.GetMembership(keyspace.BaseVersion)
}

func (m *churnModel) drawPosition() (position keyspace.Position) {
	for i := 0; i < len(position); i += 8 {
		binary.BigEndian.PutUint64(position[i:], m.random.Uint64())
	}
	return position
}

func (m *churnModel) addJoin() identity.PeerID {
	id := identity.PeerID(m.drawPosition())
	m.joins = append(m.joins, roster.Join{Endpoint: identity.Endpoint{ID: id, Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte(id[:4])), 4100)}, Incarnation: 1})
	return id
}

// replaceServer silences running[index] from stopTime on, and starts another server.
func (m *churnModel) replaceServer(index int, stopTime time.Duration) {
	age := time.Duration(m.random.Float64() * float64(m.leader.network.RenewInterval))
	m.silent = append(m.silent, silentServer{m.running[index], stopTime - age, stopTime})
	// The last request reported the view of the grant before it.
	viewEpoch := view.Epoch(stopTime.Milliseconds()).Subtract(age + m.leader.network.RenewInterval)
	m.leader.leases[m.getBase().FindServer(m.running[index])] = &lease{renewalTime: stopTime - age, hasRenewed: true, software: upgradedVersion, viewEpoch: viewEpoch}
	m.running[index] = m.addJoin()
}

// cutOff silences servers at one instant, and runs until they are removed.
func (m *churnModel) cutOff(servers []*roster.Server) {
	isCutOff := map[identity.PeerID]bool{}
	for _, server := range servers {
		isCutOff[server.GetEndpoint().ID] = true
	}
	for index, id := range m.running {
		if isCutOff[id] {
			m.replaceServer(index, m.world.Elapsed())
		}
	}
	m.run(2 * m.leader.network.MembershipLease)
}

func (m *churnModel) run(duration time.Duration) {
	for end := m.world.Elapsed() + duration; m.world.Elapsed() < end; {
		m.world.Run(m.leader.network.EpochInterval)
		for m.nextCrash < m.world.Elapsed() {
			if index := m.random.IntN(len(m.running)); m.getBase().FindServer(m.running[index]).IsMember() {
				m.replaceServer(index, m.nextCrash)
			}
			m.nextCrash += time.Duration(m.random.ExpFloat64() * float64(time.Hour) / (m.crashRate * soakServerCount))
		}
		m.advanceEpoch()
	}
}

// advanceEpoch stands for proposeEpoch and Apply, without their passes over all members.
func (m *churnModel) advanceEpoch() {
	l := m.leader
	m.confirmSpreads()
	l.scanTime = m.world.Elapsed()
	entry := &roster.Entry{Base: l.roster.GetEpoch(), Epoch: view.Epoch(l.scanTime.Milliseconds())}
	m.renewed = lease{renewalTime: l.scanTime, hasRenewed: true, software: upgradedVersion, viewEpoch: entry.Base}
	var late []silentMember
	m.silent = slices.DeleteFunc(m.silent, func(s silentServer) bool { return !m.getBase().FindServer(s.id).IsMember() })
	for _, s := range m.silent {
		if silence := l.scanTime - s.renewalTime; silence > getLateSilence(&l.network.Parameters) {
			late = append(late, silentMember{m.getBase().FindServer(s.id), silence})
		}
	}
	changes := roster.Changes{Keyspace: keyspace.BaseVersion, Joins: m.joins}
	l.updateSpreadRounds()
	l.requestSpreads(m.getBase(), late)
	l.repeatSpreads(m.getBase(), entry)
	l.expireMembers(m.getBase(), l.selectOverdue(late), &changes)
	upgraded := changes // both keyspaces have the same members, and so the same decisions
	upgraded.Keyspace = upgradedVersion
	entry.Changes, m.joins, l.proposed = []roster.Changes{changes, upgraded}, nil, nil
	clear(l.changes)
	if l.scanTime%modelViewReportInterval == 0 {
		l.roster.AddViewReports(entry, m.getReportedViewEpoch)
	}
	l.roster.RenewHolds(entry, roster.Reports{IsPending: func(_ *roster.Membership, lost *roster.Server) bool {
		return l.isLossPending(m.getBase(), m.getBase().FindServer(lost.GetEndpoint().ID))
	}})
	if l.scanTime%l.network.ReadingInterval == 0 {
		l.govern(entry)
	}
	assertNoError(m.t, l.roster.Apply(entry))
	l.churn.addEntry(&l.network.Parameters, l.roster, entry)
	for _, join := range changes.Joins {
		l.leases[m.getBase().FindServer(join.Endpoint.ID)] = &m.renewed
	}
	for _, id := range changes.Expiries {
		delete(l.leases, m.getBase().FindServer(id))
	}
}

// modelViewReportInterval spares most epochs the pass over all members. Without any report, a server's listing
// prefix stays that of its widest region ever, and its crash counts with suspects for which nobody asked it to spread.
const modelViewReportInterval = 20 * time.Second

func (m *churnModel) getReportedViewEpoch(server *roster.Server) view.Epoch {
	if held := m.leader.leases[m.getBase().FindServer(server.GetEndpoint().ID)]; held != nil && held != &m.renewed {
		return held.viewEpoch
	}
	return m.getBase().GetViewID(server.GetPosition()).Epoch
}

// hasMigrated omits the wait for policy timestamps from the short soak, whose time it would double.
func (m *churnModel) hasMigrated() bool {
	if !*isFullSoak {
		return !m.leader.roster.GetInstalledPolicy().Required.Contains(keyspace.BaseVersion)
	}
	phase, err := migration.GetPhase(new(m.leader.roster.GetInstalledPolicy()))
	assertNoError(m.t, err)
	return phase == migration.NewOnly
}

func (m *churnModel) getHeldKeys(position keyspace.Position) keyspace.Set {
	return m.getBase().FindView(position, m.leader.roster.GetEpoch()).GetSuspectKeys(quorum.MinHolderCount)
}

// modelFilterCopyDuration is a generous time from a view change until a new replica's filter has no gap.
const modelFilterCopyDuration = time.Minute

// canFiltersAnswer reports whether R replicas of key are running, and Q of them have been replicas for modelFilterCopyDuration.
func (m *churnModel) canFiltersAnswer(key keyspace.Position) bool {
	listIDs := func(epoch view.Epoch) (ids []identity.PeerID) {
		v := m.getBase().FindView(key, epoch)
		for _, index := range v.SelectReplicas(key) {
			ids = append(ids, v.Members[index].Endpoint.ID)
		}
		return ids
	}
	epoch := m.leader.roster.GetEpoch()
	running := slices.DeleteFunc(listIDs(epoch), func(id identity.PeerID) bool {
		return slices.ContainsFunc(m.silent, func(s silentServer) bool { return s.id == id })
	})
	covering := slices.DeleteFunc(listIDs(epoch.Subtract(modelFilterCopyDuration)), func(id identity.PeerID) bool { return !slices.Contains(running, id) })
	return len(running) >= m.leader.network.GetQuorums().GetFilterAbsenceQuorum(keyspace.ReplicaCount) && len(covering) >= quorum.FilterSourceQuorum
}

// measureHeldShare samples the share of keys without an absence quorum, and of those that filters cannot rule out either.
func (m *churnModel) measureHeldShare() (heldShare, indefiniteShare float64) {
	const sampleCount = 100_000
	heldCount, indefiniteCount, heldKeys := 0, 0, map[*roster.Region]keyspace.Set{}
	for range sampleCount {
		position := m.drawPosition()
		region := m.getBase().FindRegion(position)
		if len(region.GetServers())-region.GetMemberCount() < quorum.MinHolderCount {
			continue
		}
		if _, isKnown := heldKeys[region]; !isKnown {
			heldKeys[region] = m.getHeldKeys(position)
		}
		if heldKeys[region].Contains(position) {
			if heldCount++; !m.canFiltersAnswer(position) {
				indefiniteCount++
			}
		}
	}
	return float64(heldCount) / sampleCount, float64(indefiniteCount) / sampleCount
}

// listReplicas returns the replicas of key that are still renewing.
func (m *churnModel) listReplicas(key keyspace.Position) (replicas []*roster.Server) {
	current := m.getBase().FindView(key, m.leader.roster.GetEpoch())
	for _, index := range current.SelectReplicas(key) {
		if id := current.Members[index].Endpoint.ID; slices.Contains(m.running, id) {
			replicas = append(replicas, m.getBase().FindServer(id))
		}
	}
	return replicas
}

func (m *churnModel) assertSplitsAreNoticed() {
	for _, count := range []int{keyspace.ReplicaCount, quorum.MinHolderCount + 1, quorum.MinHolderCount} {
		key := m.drawPosition()
		replicas := m.listReplicas(key)
		if m.cutOff(replicas[:min(count, len(replicas))]); !m.getHeldKeys(key).Contains(key) {
			m.t.Errorf("a key is not held after a split of %d of its replicas", count)
		}
	}
	var side []*roster.Server
	for _, id := range m.running[:soakServerCount/100] {
		side = append(side, m.getBase().FindServer(id))
	}
	m.cutOff(side)
	if missed := slices.DeleteFunc(side, (*roster.Server).IsSuspect); len(missed) > 0 {
		m.t.Errorf("%d servers are not suspects after a split of 1%% of all servers", len(missed))
	}
}

func TestChurnIsNoSplit(t *testing.T) {
	const sampleInterval = 10 * time.Minute
	parameters, crashRates, minDuration, timeout := config.NewProductionParameters(), []float64{0.15, 0.3, 0.45, 0.6}, 48*time.Hour, 144*time.Hour
	if !*isFullSoak {
		parameters.Dwell, parameters.ReadingInterval, parameters.AwaitComplete = 10*time.Minute, 5*time.Minute, false
		crashRates, minDuration, timeout = []float64{0.3, 0.6}, time.Hour, time.Hour
	}
	for _, crashRate := range crashRates {
		t.Run(fmt.Sprint(crashRate), func(t *testing.T) {
			t.Parallel()
			m := newChurnModel(t, parameters, crashRate)
			var shares []float64
			var shareSum, indefiniteSum float64
			var maxSuspectCount int
			for m.world.Elapsed() < minDuration || !m.hasMigrated() {
				if m.world.Elapsed() >= timeout {
					t.Fatalf("the migration has not ended after %v, with %d suspects", timeout, m.getBase().GetSuspectCount())
				}
				m.run(sampleInterval)
				share, indefiniteShare := m.measureHeldShare()
				indefiniteSum += indefiniteShare
				shares, shareSum, maxSuspectCount = append(shares, share), shareSum+share, max(maxSuspectCount, m.getBase().GetSuspectCount())
				if len(shares)%int(6*time.Hour/sampleInterval) == 0 {
					t.Logf("at %v: %.4f%% of keys held; %d suspects; so far %.4f%% held and %.5f%% also without a filter quorum on average",
						m.world.Elapsed(), 100*share, m.getBase().GetSuspectCount(), 100*shareSum/float64(len(shares)), 100*indefiniteSum/float64(len(shares)))
				}
			}
			mean := shareSum / float64(len(shares))
			t.Logf("after %v: %.4f%% of keys held on average and %.4f%% at most; at most %d suspects", m.world.Elapsed(), 100*mean, 100*slices.Max(shares), maxSuspectCount)
			maxShare := maxHeldShare
			if *isFullSoak {
				ratio := crashRate / 0.3
				maxShare = max(maxShare, maxSteadyHeldShare*ratio*ratio*ratio)
			}
			if mean >= maxShare {
				t.Errorf("%.4f%% of keys were held, expected under %.2f%%", 100*mean, 100*maxShare)
			}
			indefiniteMean := indefiniteSum / float64(len(shares))
			if t.Logf("%.5f%% of keys were held and without a filter quorum on average", 100*indefiniteMean); indefiniteMean > maxIndefiniteShare {
				t.Errorf("expected at most %.2f%%", 100*maxIndefiniteShare)
			}
			m.assertSplitsAreNoticed()
		})
	}
}

func TestChurnMeterFollowsChurnAndIgnoresSplits(t *testing.T) {
	parameters := config.NewProductionParameters()
	r := newChurnModel(t, parameters, 0).leader.roster
	window := roster.GetExpiryWindow(&parameters)
	var meter churnMeter
	for _, step := range []struct {
		name                        string
		windowCount                 int
		crashRate, minRate, maxRate float64
	}{
		{"calm", churnSampleCount, 0.15, 0.3, 0.3},
		{"a split", 3, 50, 0.3, 0.3},
		{"more churn", churnSampleCount, 0.6, 0.55, 0.6},
		{"splits in every window", churnSampleCount, 50, 1.2, 1.2},
		{"calm again", churnSampleCount, 0, 0.3, 0.3},
	} {
		expiries := make([]identity.PeerID, int(step.crashRate*window.Hours()*soakServerCount))
		for range step.windowCount {
			meter.addEntry(&parameters, r, &roster.Entry{Epoch: view.Epoch(window.Milliseconds()), Changes: []roster.Changes{{Keyspace: keyspace.BaseVersion, Expiries: expiries}}})
		}
		if rate := meter.getRate(&parameters); rate < step.minRate || rate > step.maxRate {
			t.Errorf("the rate after %s is %g, expected %g to %g", step.name, rate, step.minRate, step.maxRate)
		}
	}
}
