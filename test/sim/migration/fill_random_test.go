package migration_test

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

var fillSeedCount = flag.Int("fill-seeds", 0, "additional seeds of TestStoredIDsOutlastRandomStepsRestartsAndRates")

// dropStores leaves the Stores of version without a reply, until AcceptWrites.
func dropStores(n *simtest.Network, version keyspace.Version) {
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		store, isStore := request.(*wire.Store)
		return isStore && store.Context.Keyspace == version
	})
}

// fillScenario applies random events to one provider.
type fillScenario struct {
	*simtest.Network
	random   *rand.Rand
	provider *simulation.Node
	// sampled has some ids of each announce that reported them STORED.
	sampled [][]byte
}

// runAndCheck runs for a random time up to maxDuration, and expects no NOT_FOUND for a sampled id.
func (s *fillScenario) runAndCheck(maxDuration time.Duration) {
	for end := s.Elapsed() + time.Duration(s.random.Int64N(int64(maxDuration))); s.Elapsed() < end; {
		s.Run(min(2*time.Second, end-s.Elapsed()))
		for index, content := range s.sampled {
			if !s.GetFindableExpiry(content).After(s.Now()) && s.NewClient.Find(content).Outcome == lookup.NotFound {
				s.T.Fatalf("STORED id %d is NOT_FOUND at %v under %s", index, s.Elapsed(), s.DescribePolicy())
			}
		}
	}
}

func (s *fillScenario) logEvent(format string, arguments ...any) {
	s.T.Logf("%v, required %v: "+format, append([]any{s.Elapsed().Round(time.Millisecond), s.GetServerPolicy().Required.List()}, arguments...)...)
}

func (s *fillScenario) startAnnounce() {
	const sampleCount = 12
	contents := s.NewContents([]int{sampleCount, 300, 1100}[s.random.IntN(3)])
	s.logEvent("announce of %d ids", len(contents))
	s.provider.Peer.Provide(contents, []time.Duration{0, 10 * time.Minute}[s.random.IntN(2)], func(results []announce.Result, err error) {
		for index, content := range contents[:sampleCount] {
			if err == nil && results[index].IsStored {
				s.sampled = append(s.sampled, content)
			}
		}
		s.logEvent("end of the announce of %d ids; %d ids are sampled", len(contents), len(s.sampled))
	})
}

// restartProvider keeps the outage far below the safe one.
func (s *fillScenario) restartProvider() {
	if s.random.IntN(3) == 0 {
		s.Stop(s.provider)
	} else {
		s.provider.Crash()
	}
	s.runAndCheck(s.Config.ReannounceInterval / 16)
	s.provider.MaxAnnounceRate = []int{0, 100, 500, 2_000, 8_000}[s.random.IntN(5)]
	s.logEvent("restart at %d B/s", s.provider.MaxAnnounceRate)
	s.provider.Start()
}

// stepPhase sends commands that the coordinators may refuse.
func (s *fillScenario) stepPhase(isForward bool) {
	if s.logEvent("step, forward: %t", isForward); isForward {
		_ = s.Execute(policy.CommandResume)
		s.runAndCheck(time.Minute)
		_ = s.Execute(policy.CommandHold)
		return
	}
	for range 1 + s.random.IntN(2) {
		_ = s.Execute(policy.CommandStepBack)
		s.runAndCheck(15 * time.Second)
	}
	_ = s.Execute(policy.CommandResumeOldWrites)
}

func (s *fillScenario) applyRandomEvent() {
	switch choice := s.random.IntN(10); {
	case choice < 3 && s.ContentCount < 2500 || s.ContentCount == 0:
		if !s.GetServerPolicy().Required.Contains(simtest.NewVersion) && s.random.IntN(2) == 0 {
			s.logEvent("v2 drops Stores")
			dropStores(s.Network, simtest.NewVersion)
		}
		s.startAnnounce()
		if s.runAndCheck(3 * time.Second); s.random.IntN(4) > 0 {
			s.restartProvider()
		}
		s.AcceptWrites()
	case choice < 4:
		s.restartProvider()
	case choice < 8:
		s.stepPhase(s.GetServerPolicy().Required.Contains(simtest.OldVersion) == (choice < 7))
	default:
		s.runAndCheck(2 * s.Config.RecordLifetime)
	}
}

func TestStoredIDsOutlastRandomStepsRestartsAndRates(t *testing.T) {
	seeds := []uint64{14, 28, 33, 53, 1126, 1221, 1242} // each has lost records
	for index := range *fillSeedCount {
		seeds = append(seeds, uint64(2000+index))
	}
	simtest.RunWithSeeds(t, seeds, func(t *testing.T, seed uint64) {
		n := simtest.NewSeededNetwork(t, seed, 8, 8, simtest.UseLowGates, simtest.UseLifetime(4*time.Minute, 110*time.Second))
		s := &fillScenario{Network: n, random: rand.New(rand.NewPCG(seed, 0))}
		s.provider = n.AddPeer(config.RoleClient, []keyspace.Version{simtest.OldVersion, simtest.NewVersion, simtest.NewVersion}[seed%3])
		n.WaitUntilReady()
		for range 2 + s.random.IntN(10) {
			s.applyRandomEvent()
		}
		for end := n.Elapsed() + 3*n.Config.RecordLifetime/2; n.Elapsed() < end; {
			s.runAndCheck(time.Minute)
		}
	})
}
