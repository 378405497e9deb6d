package migration

import (
	"encoding/json"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/view"
)

// maxStepDelay is the promised time from a gate to its step in a development network.
const maxStepDelay = 15 * time.Second

// getMaxStepDelay is maxStepDelay for the step to phase. That to NewOnly also waits for
// the timestamps of the policies that require v1 to expire.
func (s *simulation) getMaxStepDelay(phase Phase) time.Duration {
	if phase == NewOnly {
		return maxStepDelay + s.parameters.GetTimestampBound()
	}
	return maxStepDelay
}

// getRetention is what clients that change version add to a step's delay, since their
// former selves look like clients beyond a split.
func (s *simulation) getRetention() time.Duration {
	return max(s.parameters.GetLeaseBound()+s.parameters.WriteGrace, s.parameters.Dwell)
}

type simulatedPeer struct {
	id       identity.PeerID
	position keyspace.Position
	version  keyspace.Version
	// subnetIndex selects the /24 of a client.
	subnetIndex byte
	// isOffline means stopped, or cut off from the coordinators' side.
	isOffline bool
	// restartTime is when a restart ends, and sendTime when the next message is due.
	restartTime, sendTime time.Duration

	// The remaining fields are for servers.
	counter     *census.Counter
	falseReport census.Report
	// isSwapped means that v2 suspects the server, whose binary was swapped unannounced.
	isSwapped bool
	renewTime time.Duration
	observed  policy.Server
}

// simulation runs the real governor and counters on simulated time, with a
// coordinator that suspects a split when 4 or more leases have expired.
type simulation struct {
	t          *testing.T
	random     *rand.Rand
	parameters config.Parameters
	governor   policy.Governor
	// conversion and fillCheck stand for the passes.
	conversion, fillCheck fakeRunner

	servers, clients []*simulatedPeer

	now, electionTime, issueTime time.Duration
	// lagShare is the part of the time that epochs omit.
	lagShare float64
	state    []byte
	policies []*policy.Policy
	// phases has the phase of each policy that changed it, genesis included.
	phases []Phase
}

// newPeers returns count old peers in ascending order of position.
func newPeers(random *rand.Rand, count int) []*simulatedPeer {
	peers := make([]*simulatedPeer, count)
	for i := range peers {
		id := identity.PeerID(keyspace.NewRandomPosition(random, keyspace.Prefix{}))
		peers[i] = &simulatedPeer{id: id, position: id.Position(), version: oldVersion}
	}
	slices.SortFunc(peers, func(a, b *simulatedPeer) int { return a.position.Compare(b.position) })
	return peers
}

// newSimulation returns a development network of old peers that has run for 10 s.
func newSimulation(t *testing.T, seed uint64, serverCount, clientCount int, options ...func(*config.Parameters)) *simulation {
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 1)), parameters: config.NewDevelopmentParameters(time.Minute),
		policies: []*policy.Policy{policy.NewGenesis()}, phases: []Phase{ServeBoth},
	}
	for _, option := range options {
		option(&s.parameters)
	}
	s.governor = &governor{parameters: &s.parameters, conversion: &s.conversion, fillCheck: &s.fillCheck}
	s.servers, s.clients = newPeers(s.random, serverCount), newPeers(s.random, clientCount)
	s.setVersion(s.servers, oldVersion)
	s.runFor(10 * time.Second)
	return s
}

// setVersion restarts peers with another binary, which takes a second.
func (s *simulation) setVersion(peers []*simulatedPeer, version keyspace.Version) {
	for _, peer := range peers {
		peer.version, peer.restartTime, peer.counter = version, s.now+time.Second, census.NewCounter(&s.parameters)
	}
}

func setOffline(peers []*simulatedPeer, isOffline bool) {
	for _, peer := range peers {
		peer.isOffline = isOffline
	}
}

func (s *simulation) isRunning(peer *simulatedPeer) bool {
	return !peer.isOffline && s.now >= peer.restartTime
}

// isSendDue reports whether peer sends a message now, and schedules its next one.
func (s *simulation) isSendDue(peer *simulatedPeer, interval time.Duration) bool {
	if !s.isRunning(peer) || s.now < peer.sendTime {
		return false
	}
	peer.sendTime = s.now + interval*3/4 + time.Duration(s.random.Int64N(int64(interval/2)))
	return true
}

// selectClosest returns the census.ServerCount closest servers that isEligible accepts.
func selectClosest(servers []*simulatedPeer, position keyspace.Position, isEligible func(*simulatedPeer) bool) []*simulatedPeer {
	closest := make([]*simulatedPeer, 0, census.ServerCount+1)
	for _, server := range servers {
		index := len(closest)
		for index > 0 && position.CompareDistance(&server.position, &closest[index-1].position) < 0 {
			index--
		}
		if index < census.ServerCount && isEligible(server) {
			closest = slices.Insert(closest, index, server)
			closest = closest[:min(len(closest), census.ServerCount)]
		}
	}
	return closest
}

func (s *simulation) sendHeartbeat(client *simulatedPeer) {
	for _, server := range selectClosest(s.servers, client.position, s.isRunning) {
		server.counter.Record(s.now, client.id, netip.AddrFrom4([4]byte{10, 0, client.subnetIndex, 1}), client.version, uint64(client.version))
	}
}

func (s *simulation) renewLease(server *simulatedPeer) {
	server.renewTime = s.now
	server.observed = policy.Server{
		Endpoint: identity.Endpoint{ID: server.id}, Listed: keyspace.NewVersions(oldVersion, server.version),
		Software: server.version, Report: server.counter.GetReport(s.now), HasReport: true,
	}
	if server.isSwapped {
		server.observed.Suspected, server.observed.Software = keyspace.NewVersions(newVersion), newVersion
	}
	if server.falseReport != nil {
		server.observed.Report = server.falseReport
	}
}

func (s *simulation) getLatestPolicy() *policy.Policy { return s.policies[len(s.policies)-1] }

func (s *simulation) newObservation() *policy.Observation {
	leaseBound := s.parameters.GetLeaseBound()
	getLag := func(duration time.Duration) time.Duration { return time.Duration(s.lagShare * float64(duration)) }
	policyAge := s.now - max(s.issueTime, s.electionTime)
	observation := &policy.Observation{
		Epoch: view.Epoch((s.now - getLag(s.now)).Milliseconds()), EpochLag: getLag(s.now - s.electionTime), Policy: s.getLatestPolicy(),
		IsInstalled: policyAge-getLag(policyAge) >= leaseBound, LeaderAge: s.now - s.electionTime,
	}
	staleCount := 0
	for _, server := range s.servers {
		if server.renewTime <= s.issueTime && s.now-server.renewTime < roster.GetGraceBound(&s.parameters) {
			staleCount++
		}
		observed := server.observed
		observed.Silence = s.now - max(server.renewTime, s.electionTime)
		observed.HasReport = observed.HasReport && server.renewTime >= s.electionTime
		if observed.Silence > leaseBound {
			observed.Listed, observed.Suspected = 0, observed.Listed
		}
		if observed.Listed|observed.Suspected != 0 && observed.Silence <= leaseBound+s.parameters.WriteGrace {
			observation.Servers = append(observation.Servers, observed)
		}
	}
	observation.IsEnforced = staleCount < quorum.MinHolderCount
	const minSuspectCount = 4
	isSuspect := func(server policy.Server) bool { return server.Listed == 0 }
	if listed := slices.DeleteFunc(slices.Clone(observation.Servers), isSuspect); len(observation.Servers)-len(listed) < minSuspectCount {
		observation.Servers = listed
	}
	return observation
}

func (s *simulation) runEpoch() {
	s.t.Helper()
	s.now += s.parameters.EpochInterval
	for _, client := range s.clients {
		if s.isSendDue(client, s.parameters.HeartbeatInterval) {
			s.sendHeartbeat(client)
		}
	}
	for _, server := range s.servers {
		if s.isSendDue(server, s.parameters.RenewInterval*4/5) {
			s.renewLease(server)
		}
	}
	observation := s.newObservation()
	state, next, err := s.governor.Advance(s.state, observation)
	if err != nil {
		s.t.Fatalf("Advance: %v", err)
	}
	if s.state = state; next == nil {
		return
	}
	if !observation.IsInstalled || next.Sequence != observation.Policy.Sequence+1 {
		s.t.Fatalf("policy %d follows policy %d with IsInstalled %t", next.Sequence, observation.Policy.Sequence, observation.IsInstalled)
	}
	s.policies, s.issueTime = append(s.policies, next), s.now
	s.phases = slices.Compact(append(s.phases, newModelPolicy(next).phase))
}

func (s *simulation) runFor(duration time.Duration) {
	s.t.Helper()
	for end := s.now + duration; s.now < end; {
		s.runEpoch()
	}
}

func (s *simulation) getStatus() (status Status) {
	s.t.Helper()
	data, err := s.governor.Describe(s.state, s.newObservation())
	if err == nil {
		err = json.Unmarshal(data, &status)
	}
	if err != nil {
		s.t.Fatalf("Describe: %v", err)
	}
	return status
}

// runUntilPhase returns the time until phase is installed.
func (s *simulation) runUntilPhase(phase Phase, timeout time.Duration) time.Duration {
	s.t.Helper()
	start := s.now
	for s.getStatus().Phase != phase {
		if s.now-start >= timeout {
			s.t.Fatalf("%s is not installed after %s:\n%s", phase, timeout, s.getStatus().Format())
		}
		s.runEpoch()
	}
	return s.now - start
}

func (s *simulation) upgradeAll() {
	s.setVersion(s.servers, newVersion)
	s.setVersion(s.clients, newVersion)
}

func (s *simulation) executeCommand(kind policy.CommandKind) {
	s.t.Helper()
	state, err := s.governor.Execute(s.state, s.newObservation(), &policy.Command{Kind: kind})
	if err != nil {
		s.t.Fatalf("Execute(%d): %v", kind, err)
	}
	s.state = state
}

func (s *simulation) expectPhases(expected ...Phase) {
	s.t.Helper()
	if !slices.Equal(s.phases, expected) {
		s.t.Fatalf("phases are %v, expected %v:\n%s", s.phases, expected, s.getStatus().Format())
	}
}
