package migration

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
)

// population is servers and clients, both in ascending order of position.
type population struct {
	servers []*simulatedPeer
	// serverIndexes has the closest servers of each client.
	serverIndexes [][]int
}

func newPopulation(random *rand.Rand, serverCount, clientCount int) population {
	p := population{servers: newPeers(random, serverCount)}
	findIndex := func(position keyspace.Position) int {
		index, _ := slices.BinarySearchFunc(p.servers, position, func(s *simulatedPeer, target keyspace.Position) int { return s.position.Compare(target) })
		return index
	}
	for _, client := range newPeers(random, clientCount) {
		const searchRadius = 40 // far more than the subtree of the 3 closest servers
		center := findIndex(client.position)
		nearby := p.servers[max(0, center-searchRadius):min(serverCount, center+searchRadius)]
		var indexes []int
		for _, server := range selectClosest(nearby, client.position, func(*simulatedPeer) bool { return true }) {
			indexes = append(indexes, findIndex(server.position))
		}
		p.serverIndexes = append(p.serverIndexes, indexes)
	}
	return p
}

// censusCase is one way to produce reports from a population.
type censusCase struct {
	name string
	// isClustered upgrades the clients with the lowest positions.
	isClustered bool
	// crowdedVersion moves the clients of that version into 2% of the keyspace.
	crowdedVersion keyspace.Version
	lossRate       float64
	// falseReports replace those of adjacent servers, or of evenly spaced ones.
	falseReports []tally
	isScattered  bool
	// mayUnderestimate limits maxError to the direction that could cause a forward step.
	mayUnderestimate bool
	maxError         float64
}

func (p population) newSamples(random *rand.Rand, c censusCase, share float64) []sample {
	samples := make([]sample, len(p.servers))
	for i, server := range p.servers {
		samples[i].position = server.position
	}
	clientCount, ranks := len(p.serverIndexes), random.Perm(len(p.serverIndexes))
	for i, indexes := range p.serverIndexes {
		if c.isClustered {
			ranks[i] = i
		}
		version := oldVersion
		if ranks[i] < int(math.Round(share*float64(clientCount))) {
			version = newVersion
		}
		if version == c.crowdedVersion {
			indexes = p.serverIndexes[i/50]
		}
		for _, index := range indexes {
			switch {
			case random.Float64() < c.lossRate:
			case version == newVersion:
				samples[index].clients.new++
			default:
				samples[index].clients.old++
			}
		}
	}
	first, stride := random.IntN(len(samples)), 1
	if c.isScattered {
		stride = len(samples) / len(c.falseReports)
	}
	for i, report := range c.falseReports {
		samples[(first+i*stride)%len(samples)].clients = report
	}
	return samples
}

// censusCases has the largest error, in shares, that each case may cause at 2,000 servers.
var censusCases = []censusCase{
	{name: "uniform", maxError: 0.001},
	{name: "clustered", isClustered: true, maxError: 0.001},
	{name: "new crowded", crowdedVersion: newVersion, mayUnderestimate: true, maxError: 0.01},
	{name: "old crowded", crowdedVersion: oldVersion, maxError: 0.01},
	{name: "10% loss", lossRate: 0.1, maxError: 0.01},
	{name: "huge new", falseReports: []tally{{new: 1e15}}, maxError: 0.002},
	{name: "huge old", falseReports: []tally{{old: 1e15}}, maxError: 0.002},
	{name: "plausible new", falseReports: []tally{{new: 150}}, maxError: 0.005},
	{name: "two huge new", falseReports: []tally{{new: 1e15}, {new: 1e15}}, maxError: 0.002},
	{name: "ten huge new", falseReports: slices.Repeat([]tally{{new: 1e15}}, 10), isScattered: true, maxError: 0.002},
}

// getMaxError returns the largest error of estimate over populations and shares.
func getMaxError(populations []population, c censusCase, estimate func([]sample) float64) (maxError float64) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, p := range populations {
		for _, share := range []float64{0, 0.25, 0.5, 0.68, 0.75, 0.93, 1} {
			truth := math.Round(share*float64(len(p.serverIndexes))) / float64(len(p.serverIndexes))
			difference := estimate(p.newSamples(random, c, share)) - truth
			if maxError = max(maxError, difference); !c.mayUnderestimate {
				maxError = max(maxError, -difference)
			}
		}
	}
	return maxError
}

func newPopulations(count, serverCount, clientCount int) (populations []population) {
	random := rand.New(rand.NewPCG(3, 4))
	for range count {
		populations = append(populations, newPopulation(random, serverCount, clientCount))
	}
	return populations
}

func estimateShare(samples []sample) float64 {
	return estimateClients(samples).getLow().getShare()
}

func TestClientShareIsWithinOnePointOn2000Servers(t *testing.T) {
	t.Parallel()
	populations := newPopulations(3, 2000, 20000)
	for _, c := range censusCases {
		maxError := getMaxError(populations, c, estimateShare)
		t.Logf("%s: largest error %.2f points", c.name, 100*maxError)
		if maxError > c.maxError {
			t.Errorf("%s: the error is %.4f, expected at most %.4f", c.name, maxError, c.maxError)
		}
	}
}

// The servers are adjacent, so they corroborate each other, and try every size of a false count.
func TestColludingServersCannotMoveTheCensusOfALargeNetwork(t *testing.T) {
	t.Parallel()
	populations := newPopulations(1, 2000, 20000)
	for _, test := range []struct {
		serverCount int
		maxError    float64
	}{{3, 0.015}, {5, 0.025}} {
		var maxError float64
		for count := 60.0; count < 1e5; count *= 2 {
			for _, report := range []tally{{new: count}, {old: count}} {
				c := censusCase{falseReports: slices.Repeat([]tally{report}, test.serverCount)}
				for _, getTally := range []func(clientEstimate) tally{clientEstimate.getLow, clientEstimate.getHigh} {
					maxError = max(maxError, getMaxError(populations, c, func(samples []sample) float64 {
						return getTally(estimateClients(samples)).getShare()
					}))
				}
			}
		}
		if t.Logf("%d servers: largest error %.2f points", test.serverCount, 100*maxError); maxError > test.maxError {
			t.Errorf("%d servers cause an error of %.4f, expected at most %.4f", test.serverCount, maxError, test.maxError)
		}
	}
}

func TestCrowdedClientsCauseNoStepBack(t *testing.T) {
	t.Parallel()
	p, random := newPopulations(1, 2000, 20000)[0], rand.New(rand.NewPCG(1, 2))
	for _, version := range []keyspace.Version{oldVersion, newVersion} {
		if share := estimateClients(p.newSamples(random, censusCase{crowdedVersion: version}, 0.75)).getHigh().getShare(); share < 0.74 {
			t.Errorf("with crowded clients of version %d, the share for a step back is %.3f, expected at least 0.74", version, share)
		}
	}
}

func TestClientShareIsExactWithFourClients(t *testing.T) {
	t.Parallel()
	if maxError := getMaxError(newPopulations(500, 40, 4), censusCase{}, estimateShare); maxError > shareTolerance {
		t.Errorf("the error is %.4f, expected 0", maxError)
	}
}

func TestMissingOrSurplusReportWidensTheShareRange(t *testing.T) {
	const share = 2.0 / 3
	for _, change := range []tally{{old: -1}, {new: -1}, {old: 1}, {new: 1}} {
		// Two new clients and an old one report to the first three servers.
		samples := []sample{{clients: tally{1, 2}}, {clients: tally{1, 2}}, {clients: tally{1, 2}}, {}}
		changed := &samples[3].clients
		if change.getTotal() < 0 {
			changed = &samples[0].clients
		}
		changed.old, changed.new = changed.old+change.old, changed.new+change.new
		estimate := estimateClients(samples)
		if low, high := estimate.getLow().getShare(), estimate.getHigh().getShare(); low > share || high < share {
			t.Errorf("change %+v: the share is in [%.3f, %.3f], expected a range that includes %.3f", change, low, high, share)
		}
	}
}

func BenchmarkAdvance(b *testing.B) {
	parameters := config.NewProductionParameters()
	observation := &policy.Observation{Epoch: 1e6, Policy: policy.NewGenesis(), IsInstalled: true, LeaderAge: time.Hour}
	for _, server := range newPeers(rand.New(rand.NewPCG(5, 6)), 60000) {
		observation.Servers = append(observation.Servers, policy.Server{
			Endpoint: identity.Endpoint{ID: server.id}, Listed: keyspace.NewVersions(oldVersion), Software: oldVersion,
			HasReport: true, Report: census.Report{{Version: oldVersion, Clients: 1000 * uint64(server.id[0])}},
		})
	}
	for _, isReading := range []bool{false, true} {
		s, _ := decodeState(&parameters, nil)
		if !isReading {
			s.readingEpoch = observation.Epoch
		}
		g, state := NewGovernor(&parameters), codec.Encode(s)
		b.Run(fmt.Sprint("reading=", isReading), func(b *testing.B) {
			for b.Loop() {
				if _, _, err := g.Advance(state, observation); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
