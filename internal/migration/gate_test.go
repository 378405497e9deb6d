package migration

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
)

// runDevnets runs test on networks of 40 servers and 4 clients with different node ids.
func runDevnets(t *testing.T, test func(t *testing.T, s *simulation)) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { test(t, newSimulation(t, seed, 40, 4)) })
	}
}

func (s *simulation) expectWaitingFor(text string) {
	s.t.Helper()
	if status := s.getStatus(); !strings.Contains(status.WaitingFor, text) {
		s.t.Fatalf("waiting_for lacks %q:\n%s", text, status.Format())
	}
}

func TestRollingUpgradeAndDowngradeStepInTime(t *testing.T) {
	runDevnets(t, func(t *testing.T, s *simulation) {
		changeVersion := func(first, end int, version keyspace.Version, expected Phase) {
			for i := first; i < end; i++ {
				s.runFor(250 * time.Millisecond)
				if s.setVersion(s.servers[i:i+1], version); i%10 == 9 {
					s.setVersion(s.clients[i/10:i/10+1], version)
				}
			}
			timeout := s.getMaxStepDelay(expected)
			if version == newVersion {
				timeout += s.getRetention()
			}
			t.Logf("%s after %s", expected, s.runUntilPhase(expected, timeout))
			s.runFor(30 * time.Second)
		}
		changeVersion(0, 30, newVersion, PreferNew)
		s.expectPhases(ServeBoth, PreferNew)
		changeVersion(30, 40, newVersion, NewOnly)
		changeVersion(30, 40, oldVersion, PreferNew)
		s.expectPhases(ServeBoth, PreferNew, NewOnly, PreferNew)
		changeVersion(20, 30, oldVersion, ServeBoth)
		changeVersion(20, 30, newVersion, PreferNew)
		s.expectPhases(ServeBoth, PreferNew, NewOnly, PreferNew, ServeBoth, PreferNew)
	})
}

func TestEachPhaseLastsOneDwellTime(t *testing.T) {
	const dwell = time.Minute
	s := newSimulation(t, 0, 40, 4, func(p *config.Parameters) { p.Dwell = dwell })
	s.upgradeAll()
	expectStep := func(phase Phase, minDelay time.Duration) {
		t.Helper()
		if delay := s.runUntilPhase(phase, minDelay+s.getMaxStepDelay(phase)); delay < minDelay {
			t.Fatalf("%s is installed after %s, expected at least %s", phase, delay, minDelay)
		}
	}
	expectStep(PreferNew, s.getRetention()+dwell)
	s.expectWaitingFor("prefer-new to last one dwell time")
	expectStep(NewOnly, dwell)
	s.setVersion(s.clients, oldVersion)
	expectStep(PreferNew, dwell)
	expectStep(ServeBoth, dwell)
}

func TestStepBackDelayDependsOnTheShortfall(t *testing.T) {
	const dwell = time.Minute
	for downgradeCount, isFast := range map[int]bool{3: false, 4: true} { // 92.5% and 90%
		s := newSimulation(t, 0, 40, 0, func(p *config.Parameters) { p.Dwell = dwell })
		s.upgradeAll()
		s.runUntilPhase(NewOnly, 3*dwell)
		s.runFor(dwell)
		s.setVersion(s.servers[:downgradeCount], oldVersion)
		s.runFor(3 * time.Second)
		s.expectWaitingFor("otherwise the network steps back to prefer-new")
		if delay := s.runUntilPhase(PreferNew, dwell+maxStepDelay); (delay < maxStepDelay) != isFast || !isFast && delay < dwell {
			t.Errorf("with %d of 40 servers downgraded, the step back took %s", downgradeCount, delay)
		}
	}
}

func TestUnannouncedDowngradesStepBackInTime(t *testing.T) {
	s := newSimulation(t, 0, 40, 4)
	s.upgradeAll()
	s.runUntilPhase(NewOnly, s.getRetention()+maxStepDelay+s.getMaxStepDelay(NewOnly))
	s.setVersion(s.servers[:8], oldVersion)
	for _, server := range s.servers[:8] {
		server.isSwapped = true
	}
	s.runUntilPhase(PreferNew, maxStepDelay)
}

func TestHalfOfTheClientsKeepTheGateClosed(t *testing.T) {
	runDevnets(t, func(t *testing.T, s *simulation) {
		s.setVersion(s.servers, newVersion)
		s.setVersion(s.clients[:2], newVersion)
		s.runFor(time.Minute)
		s.expectPhases(ServeBoth)
		s.expectWaitingFor("more clients to upgrade: 50.0% have")
		// The simulation gives new clients twice the lookups of old ones.
		if share := *s.getStatus().LookupShare; math.Abs(share-2.0/3) > 0.15 {
			t.Errorf("lookup_share is %.3f, expected about 2/3", share)
		}
	})
}

func TestOneOldClientKeepsNewOnlyClosedWhileServersRestart(t *testing.T) {
	runDevnets(t, func(_ *testing.T, s *simulation) {
		s.setVersion(s.servers, newVersion)
		s.setVersion(s.clients[1:], newVersion)
		s.runUntilPhase(PreferNew, s.getRetention()+maxStepDelay)
		for range 20 {
			s.setVersion(selectClosest(s.servers, s.clients[s.random.IntN(2)].position, s.isRunning)[:1+s.random.IntN(3)], newVersion)
			s.runFor(time.Duration(1+s.random.IntN(6)) * time.Second)
		}
		s.expectPhases(ServeBoth, PreferNew)
	})
}

// A server that restarts, or replaces a crashed one, reports none of its clients
// for two heartbeat intervals.
func TestMissingReportOfAClientCausesNoStep(t *testing.T) {
	for _, test := range []struct {
		name                        string
		clientCount, newClientCount int
		// affectedIndex is the client that its closest server does not report.
		affectedIndex int
		phases        []Phase
	}{
		{"old client just below the gate", 3, 2, 2, []Phase{ServeBoth}},
		{"new client at the gate", 10, 7, 0, []Phase{ServeBoth, PreferNew}},
	} {
		t.Run(test.name, func(t *testing.T) {
			for seed := range uint64(6) {
				s := newSimulation(t, seed, 40, test.clientCount)
				s.setVersion(s.servers, newVersion)
				s.setVersion(s.clients[:test.newClientCount], newVersion)
				s.runFor(s.getRetention() + 30*time.Second)
				s.expectPhases(test.phases...)
				selectClosest(s.servers, s.clients[test.affectedIndex].position, s.isRunning)[0].falseReport = census.Report{}
				s.runFor(15 * time.Second)
				s.expectPhases(test.phases...)
			}
		})
	}
}

func TestClientWithAMissingReportIsRetainedInASplit(t *testing.T) {
	runDevnets(t, func(_ *testing.T, s *simulation) {
		s.setVersion(s.servers, newVersion)
		s.setVersion(s.clients[1:], newVersion)
		selectClosest(s.servers, s.clients[0].position, func(*simulatedPeer) bool { return true })[0].falseReport = census.Report{}
		s.runFor(40 * time.Second)
		phases := slices.Clone(s.phases)
		setOffline(s.clients[:1], true)
		s.runFor(20 * time.Second)
		if s.expectPhases(phases...); slices.Contains(phases, NewOnly) {
			s.t.Errorf("phases are %v with an old client", phases)
		}
	})
}

func TestClusteredUpgradesKeepTheGateClosed(t *testing.T) {
	s := newSimulation(t, 0, 200, 1000)
	s.setVersion(s.servers, newVersion)
	s.setVersion(s.clients[:680], newVersion) // most servers see only new clients
	s.runFor(s.getRetention() + 20*time.Second)
	s.expectPhases(ServeBoth)
	s.setVersion(s.clients[680:720], newVersion)
	s.runUntilPhase(PreferNew, s.getRetention()+maxStepDelay)
}

func TestSplitCausesNoStep(t *testing.T) {
	const splitDuration = 22 * time.Second // just under L + G
	for _, test := range []struct {
		name string
		// The first servers and clients are new, and the ranges are cut off.
		newServerCount, newClientCount int
		cutServers, cutClients         [2]int
		phases                         []Phase
		waitingFor                     string
	}{
		{"old servers and clients", 24, 2, [2]int{24, 40}, [2]int{2, 4}, []Phase{ServeBoth}, "16 suspected, silent or joining servers"},
		{"three old servers", 37, 4, [2]int{37, 40}, [2]int{}, []Phase{ServeBoth, PreferNew}, "old peers that stopped reporting"},
		{"three new servers", 28, 4, [2]int{0, 3}, [2]int{}, []Phase{ServeBoth, PreferNew}, "more servers to upgrade"},
		{"two old clients", 40, 2, [2]int{}, [2]int{2, 4}, []Phase{ServeBoth}, "old peers that stopped reporting"},
		{"the only old client", 40, 3, [2]int{}, [2]int{3, 4}, []Phase{ServeBoth, PreferNew}, "old peers that stopped reporting"},
		{"all clients", 40, 2, [2]int{}, [2]int{0, 4}, []Phase{ServeBoth}, "old peers that stopped reporting"},
		{"new clients", 40, 3, [2]int{}, [2]int{0, 3}, []Phase{ServeBoth, PreferNew}, "more clients to upgrade"},
		{"new servers and clients", 30, 3, [2]int{0, 20}, [2]int{0, 2}, []Phase{ServeBoth, PreferNew}, "more servers to upgrade"},
		{"half of an upgraded network", 40, 4, [2]int{0, 20}, [2]int{0, 2}, []Phase{ServeBoth, PreferNew, NewOnly}, "last phase"},
	} {
		t.Run(test.name, func(t *testing.T) {
			runDevnets(t, func(_ *testing.T, s *simulation) {
				s.setVersion(s.servers[:test.newServerCount], newVersion)
				s.setVersion(s.clients[:test.newClientCount], newVersion)
				s.runFor(s.getRetention() + 30*time.Second)
				if slices.Contains(test.phases, NewOnly) {
					s.runUntilPhase(NewOnly, s.parameters.GetTimestampBound())
				}
				farSide := slices.Concat(s.servers[test.cutServers[0]:test.cutServers[1]], s.clients[test.cutClients[0]:test.cutClients[1]])
				setOffline(farSide, true)
				s.runFor(splitDuration)
				s.expectWaitingFor(test.waitingFor)
				setOffline(farSide, false)
				s.runFor(30 * time.Second)
				s.expectPhases(test.phases...)
			})
		})
	}
}

func TestClientThatStaysOfflineStopsCounting(t *testing.T) {
	runDevnets(t, func(t *testing.T, s *simulation) {
		setOffline(s.clients, true)
		s.setVersion(s.servers, newVersion)
		s.runUntilPhase(PreferNew, s.parameters.WriteGrace+s.parameters.MembershipLease+maxStepDelay)
		if status := s.getStatus(); status.ClientShare != nil || status.Adoption != status.ServerShare {
			t.Errorf("without clients, adoption must be the server share:\n%s", status.Format())
		}
	})
}

func TestIdentityRotationGainsOnlyOnlineTime(t *testing.T) {
	s := newSimulation(t, 0, 40, 20)
	s.setVersion(s.servers, newVersion)
	s.setVersion(s.clients[:12], newVersion)
	s.runFor(10 * time.Second)
	// Three of the 12 new clients take an identity for every second heartbeat.
	for range 60 {
		for i := range 3 {
			s.clients[i] = newPeers(s.random, 1)[0]
			s.clients[i].version = newVersion
		}
		s.runFor(1500 * time.Millisecond)
		if share := *s.getStatus().ClientShare; share > 0.65 {
			t.Fatalf("client_share is %.3f with 60%% upgraded", share)
		}
	}
	s.expectPhases(ServeBoth)
}

func TestOneFalseReportCausesNoStep(t *testing.T) {
	for _, test := range []struct {
		newClientCount int
		falseVersion   keyspace.Version
		falseWeights   []uint64
		phases         []Phase
	}{
		{0, newVersion, []uint64{1000, math.MaxUint64}, []Phase{ServeBoth}},
		{2, newVersion, []uint64{3000, 6000, 1e9, math.MaxUint64}, []Phase{ServeBoth}},
		{3, newVersion, []uint64{4500, 9000, 1e9}, []Phase{ServeBoth, PreferNew}},
		{4, oldVersion, []uint64{1000, 1e9}, []Phase{ServeBoth, PreferNew, NewOnly}},
	} {
		t.Run(fmt.Sprint(test.newClientCount, " new clients"), func(t *testing.T) {
			runDevnets(t, func(_ *testing.T, s *simulation) {
				s.setVersion(s.servers, newVersion)
				s.setVersion(s.clients[:test.newClientCount], newVersion)
				s.runFor(30 * time.Second)
				// The closest server of the last client also hides that client.
				server := selectClosest(s.servers, s.clients[3].position, s.isRunning)[0]
				for _, weight := range test.falseWeights {
					server.falseReport = census.Report{{Version: test.falseVersion, Clients: weight, Lookups: weight}}
					s.runFor(30 * time.Second)
				}
				s.expectPhases(test.phases...)
			})
		})
	}
}

func TestSwingsAroundAGateDoNotFlap(t *testing.T) {
	const dwell = 20 * time.Second
	s := newSimulation(t, 0, 100, 0, func(p *config.Parameters) { p.Dwell = dwell })
	swing := func() { // between 67% and 73%
		for range 10 {
			s.setVersion(s.servers[67:73], oldVersion)
			s.runFor(dwell * 3 / 4)
			s.setVersion(s.servers[67:73], newVersion)
			s.runFor(dwell * 3 / 4)
		}
	}
	s.setVersion(s.servers[:67], newVersion)
	swing()
	s.expectPhases(ServeBoth)
	s.expectWaitingFor("adoption to stay at or above 70.0%")
	s.runUntilPhase(PreferNew, dwell)
	swing()
	s.expectPhases(ServeBoth, PreferNew)
}

func TestInvalidReadingsNeitherExtendNorEndTheDwell(t *testing.T) {
	s := newSimulation(t, 0, 40, 4, func(p *config.Parameters) { p.Dwell = time.Minute })
	s.upgradeAll()
	s.runFor(s.getRetention().Round(s.parameters.ReadingInterval) + 40*time.Second)
	before := s.getStatus().NextGate.ElapsedSeconds
	for range 2 {
		s.electionTime = s.now
		s.runFor(2 * time.Second)
	}
	s.expectWaitingFor("leader is new")
	if after := s.getStatus().NextGate.ElapsedSeconds; before < 30 || after != before {
		t.Fatalf("elapsed_seconds went from %v to %v during elections", before, after)
	}
	s.runUntilPhase(PreferNew, 40*time.Second)

	setOffline(s.servers[:5], true)
	s.runFor(2500 * time.Millisecond)
	s.expectWaitingFor("a valid reading: only 35 of")
}

func TestLongGapBetweenValidReadingsRestartsTheDwell(t *testing.T) {
	const dwell, gap = time.Minute, 20 * time.Second
	for name, interrupt := range map[string]func(*simulation){
		"paused leader": func(s *simulation) { s.now += gap },
		"repeated elections": func(s *simulation) {
			for range gap / time.Second {
				s.electionTime = s.now
				s.runFor(time.Second)
			}
		},
	} {
		s := newSimulation(t, 0, 40, 0, func(p *config.Parameters) { p.Dwell = dwell })
		s.upgradeAll()
		s.runFor(dwell - 10*time.Second)
		interrupt(s)
		if delay := s.runUntilPhase(PreferNew, dwell+maxStepDelay); delay < dwell {
			t.Errorf("%s: prefer-new is installed after %s, expected at least %s", name, delay, dwell)
		}
	}
}

func TestEmptyCensusAfterABlackoutCausesNoStep(t *testing.T) {
	s := newSimulation(t, 0, 40, 4, func(p *config.Parameters) { p.StartHeld = true })
	s.upgradeAll()
	s.runFor(30 * time.Second) // the dwell time is served
	setOffline(s.servers, true)
	s.runFor(5 * time.Second)
	s.executeCommand(policy.CommandResume)
	s.setVersion(s.clients, oldVersion)
	setOffline(s.servers, false)
	s.setVersion(s.servers, newVersion)
	s.runFor(2500 * time.Millisecond)
	s.expectWaitingFor("the census to count clients again")
	s.runFor(30 * time.Second)
	s.expectPhases(ServeBoth)
}

// The old client has started during the blackout, and has only the servers' former addresses.
func TestClientThatRejoinsLateAfterABlackoutPreventsTheStep(t *testing.T) {
	s := newSimulation(t, 0, 40, 3, func(p *config.Parameters) { p.StartHeld = true })
	late := s.clients[:1]
	setOffline(late, true)
	s.setVersion(s.servers, newVersion)
	s.setVersion(s.clients[1:], newVersion)
	s.runFor(s.getRetention() + 30*time.Second) // the dwell time is served
	setOffline(s.servers, true)
	s.runFor(5 * time.Second)
	s.executeCommand(policy.CommandResume)
	setOffline(s.servers, false)
	s.runFor(3*s.parameters.RequestTimeout + s.parameters.ProbeInterval)
	setOffline(late, false)
	s.runFor(30 * time.Second)
	s.expectPhases(ServeBoth)
}

func TestCensusWarmsUpAfterAShortLeaderPause(t *testing.T) {
	s := newSimulation(t, 0, 40, 4, func(p *config.Parameters) { p.StartHeld = true })
	// Two old clients start during the pause, and bootstrap only after it.
	setOffline(s.clients[:2], true)
	s.setVersion(s.servers, newVersion)
	s.setVersion(s.clients[2:], newVersion)
	s.runFor(30 * time.Second) // the dwell time is served
	s.now += 5 * time.Second
	for _, server := range s.servers { // queued renewals precede the next reading, which is therefore valid
		s.renewLease(server)
	}
	setOffline(s.clients[:2], false)
	s.executeCommand(policy.CommandResume)
	s.runFor(30 * time.Second)
	s.expectPhases(ServeBoth)
}

func TestCensusWarmsUpAfterManyServersLeave(t *testing.T) {
	s := newSimulation(t, 0, 40, 4, func(p *config.Parameters) { p.StartHeld = true })
	oldClients := s.clients[:2]
	setOffline(oldClients, true)
	s.setVersion(s.servers, newVersion)
	s.setVersion(s.clients[2:], newVersion)
	s.runFor(30 * time.Second) // the dwell time is served
	// The servers of two old clients leave just before they would report them.
	setOffline(oldClients, false)
	s.runFor(2 * s.parameters.HeartbeatInterval)
	for _, client := range oldClients {
		leavers := selectClosest(s.servers, client.position, s.isRunning)
		s.servers = slices.DeleteFunc(slices.Clone(s.servers), func(server *simulatedPeer) bool { return slices.Contains(leavers, server) })
	}
	s.runFor(s.parameters.ReadingInterval)
	s.executeCommand(policy.CommandResume)
	s.runFor(30 * time.Second)
	s.expectPhases(ServeBoth)
}

func TestV2IsRequiredOnlyWithEnoughMembers(t *testing.T) {
	s := newSimulation(t, 0, 9, 0)
	s.setVersion(s.servers[:7], newVersion) // 78%
	s.runFor(time.Minute)
	s.expectPhases(ServeBoth)
	s.expectWaitingFor("more servers in v2: it has 7, and needs 8")
	s.setVersion(s.servers[7:8], newVersion)
	s.runUntilPhase(PreferNew, maxStepDelay)
	s.setVersion(s.servers[7:8], oldVersion)
	s.runUntilPhase(ServeBoth, maxStepDelay)
}

func TestServersReturningFromALongSplitCauseNoStep(t *testing.T) {
	s := newSimulation(t, 0, 40, 4, func(p *config.Parameters) { p.Dwell = time.Second })
	s.setVersion(s.servers[:30], newVersion)
	s.setVersion(s.clients[:2], newVersion)
	s.runFor(30 * time.Second)
	farSide := slices.Concat(s.servers[:20], s.clients[2:])
	setOffline(farSide, true)
	s.runFor(time.Minute) // beyond L + G, so the far side is forgotten
	setOffline(farSide, false)
	s.runFor(30 * time.Second)
	s.expectPhases(ServeBoth)
}
