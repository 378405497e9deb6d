package announce_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

var providerSeedCount = flag.Int("provider-seeds", 4, "seeds of TestProvidersKeepTheirAccountUnderRandomFaults")

// observedProvider is a provider under random faults.
type observedProvider struct {
	*simulation.Node
	// stored has the ids that were reported STORED.
	stored [][]byte
	// endFault is not nil until the elapsed time faultEnd.
	endFault func()
	faultEnd time.Duration
	// safeTime is the last elapsed time at which the status showed no risk.
	safeTime time.Duration
}

// startFault stops, pauses or cuts off the provider.
func (p *observedProvider) startFault(random *rand.Rand, isCutOff map[identity.PeerID]bool) {
	switch random.IntN(3) {
	case 0:
		p.Crash()
		p.endFault = p.Start
	case 1:
		p.Host.Pause()
		p.endFault = p.Host.Resume
	default:
		isCutOff[p.Key.ID()] = true
		p.endFault = func() { delete(isCutOff, p.Key.ID()) }
	}
}

// checkAccount expects that the provider's earliest expiry is confirmed for every id, that its status
// reports any id that readers miss, and that nothing is at risk once it has been reachable for a while.
func checkAccount(n *simtest.Network, p *observedProvider) {
	n.T.Helper()
	const recoveryTime, maxPageDuration = 10 * time.Second, 4 * time.Second
	if p.Peer == nil || len(p.stored) == 0 {
		return
	}
	status, now := p.Peer.GetStatus().Provider, n.Now()
	for index, content := range p.stored {
		expiry := n.GetFindableExpiry(content)
		if status.EarliestExpiry.After(now) && status.EarliestExpiry.After(expiry) || !expiry.After(now) && !status.IsAtRisk {
			n.T.Fatalf("at %v, id %d of %s is findable until %v under %s, and the status is %+v", now, index, p.Name, expiry.UTC(), n.DescribePolicy(), status)
		}
	}
	if !status.IsAtRisk {
		p.safeTime = n.Elapsed()
	}
	if n.Elapsed() > p.faultEnd+recoveryTime && (n.Elapsed() > p.safeTime+maxPageDuration || !status.EarliestExpiry.After(now)) {
		n.T.Fatalf("at %v, %s has been reachable for %v under %s, and its status is %+v", now, p.Name, n.Elapsed()-p.faultEnd, n.DescribePolicy(), status)
	}
}

// changeNetwork sends a random phase command or parameter change, which the coordinators may refuse.
func changeNetwork(n *simtest.Network, random *rand.Rand) {
	switch choice := random.IntN(6); choice {
	case 0, 1:
		_ = n.Execute(policy.CommandResume)
	case 2, 3:
		_ = n.Execute(policy.CommandStepBack)
		n.Run(2 * time.Second)
		_ = n.Execute(policy.CommandResumeOldWrites)
	default:
		lifetime := time.Duration(60+random.IntN(120)) * time.Second
		interval := lifetime * time.Duration(25+random.IntN(30)) / 100
		_ = n.Configure(simtest.NewChange(n.T, "record_lifetime="+lifetime.String(), "reannounce_interval="+interval.String()))
	}
}

func TestProvidersKeepTheirAccountUnderRandomFaults(t *testing.T) {
	const duration, minInterval = 15 * time.Minute, 15 * time.Second
	for seed := range *providerSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(96*time.Second, 44*time.Second))
			random, isCutOff := rand.New(rand.NewPCG(uint64(seed), 0)), map[identity.PeerID]bool{}
			n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
				return 2 * time.Millisecond, !isCutOff[from.ID] && !isCutOff[to.ID]
			}
			// The first two have no faults.
			providers := []*observedProvider{{Node: n.OldClient}, {Node: n.NewClient}}
			for range 2 {
				providers = append(providers, &observedProvider{Node: n.AddPeer(config.RoleClient, simtest.OldVersion)}, &observedProvider{Node: n.AddPeer(config.RoleClient, simtest.NewVersion)})
			}
			for _, p := range providers {
				p.stored = n.Store(p.Node, 8)
			}
			traffic := n.ObserveWrites(n.OldClient, n.NewClient)
			for end := n.Elapsed() + duration; n.Elapsed() < end; n.Run(time.Second) {
				if random.IntN(45) == 0 {
					changeNetwork(n, random)
				}
				for index, p := range providers {
					switch {
					case p.endFault != nil && n.Elapsed() >= p.faultEnd:
						p.endFault()
						p.endFault, p.faultEnd = nil, n.Elapsed()
					case p.endFault != nil:
					case random.IntN(200) == 0:
						contents := n.NewContents(1)
						p.Peer.Provide(contents, 0, func(results []announce.Result, err error) {
							if err == nil && results[0].IsStored {
								p.stored = append(p.stored, contents...)
							}
						})
					case index >= 2 && random.IntN(50) == 0:
						p.startFault(random, isCutOff)
						p.faultEnd = n.Elapsed() + time.Duration(random.IntN(200))*time.Second
					}
					checkAccount(n, p)
				}
			}
			// Each of two providers renews two keyspaces at most once per interval.
			if maxCount := 2 * 2 * len(n.GetServers()) * int(duration/minInterval); traffic.ExtendCount > maxCount {
				t.Errorf("the providers without faults sent %d renewals, expected at most %d", traffic.ExtendCount, maxCount)
			}
		})
	}
}
