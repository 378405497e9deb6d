package compare

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/compare/peernet"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/fleet/worker"
	"github.com/wayfern/wayfern/lab/runner"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

const (
	// bootstrapPeerCount is about the length of Kubo's default list.
	bootstrapPeerCount = 5
	// warmUpsPerCore keeps handshakes from timing out for lack of CPU.
	warmUpsPerCore = 4
)

// clientKinds has the cohorts that do not use peernet.StandardClient.
var clientKinds = map[string]peernet.ClientKind{gatewayCohort: peernet.FullTableClient, "warm-gateways": peernet.WarmFullTableClient}

// peerSystem starts the peer's nodes. After warmUp it is safe for concurrent use.
type peerSystem struct {
	*driver
	// firstServers are those of warmUp, and protected the warm gateways among its clients.
	firstServers []identity.Endpoint
	protected    []identity.PeerID
}

func (s *peerSystem) joinNode(node *fleet.Node, cohort string, isSeeded bool) error {
	contacts := slices.DeleteFunc(slices.Clone(s.firstServers), func(server identity.Endpoint) bool { return server.ID == node.Endpoint.ID })
	rand.New(rand.NewPCG(s.plan.Config.Seed, uint64(node.Spec.ID))).Shuffle(len(contacts), func(i, j int) { contacts[i], contacts[j] = contacts[j], contacts[i] })
	if !isSeeded {
		contacts = contacts[:min(len(contacts), bootstrapPeerCount)]
	}
	return fleet.Notify(node, peernet.JoinMethod, peernet.Join{
		Kind: clientKinds[cohort], Contacts: contacts, IsSeeded: isSeeded, Protected: s.protected, HasSteadyRefresh: hasAction(s.scenario, scenario.StageUpkeep),
	})
}

func (s *peerSystem) start(member runner.Member) (*fleet.Node, error) {
	node, err := s.fleet.Start(member.NodeSpec)
	if err != nil {
		return nil, err
	}
	return node, s.joinNode(node, member.Cohort, false)
}

func (*peerSystem) settle(_ context.Context, node *fleet.Node) error {
	return fleet.Notify(node, peernet.WarmUpMethod, worker.None{})
}

func (*peerSystem) listKeyspaces() []keyspace.Version { return []keyspace.Version{world.OldVersion} }

func (s *peerSystem) warmUp(ctx context.Context, members []runner.Member) ([]*fleet.Node, error) {
	var servers, clients []runner.Member
	nodes := map[world.NodeID]*fleet.Node{}
	for _, member := range members {
		if member.Role == config.RoleCoordinator {
			continue
		}
		node, err := s.fleet.Start(member.NodeSpec) // binds the address only
		if err != nil {
			return nil, err
		}
		if nodes[member.ID] = node; member.Role == config.RoleServer {
			servers, s.firstServers = append(servers, member), append(s.firstServers, node.Endpoint)
		} else if clients = append(clients, member); clientKinds[member.Cohort] == peernet.WarmFullTableClient {
			s.protected = append(s.protected, node.Endpoint.ID)
		}
	}
	// A crawl takes longest, so gateways start first.
	slices.SortStableFunc(clients, func(a, b runner.Member) int { return int(clientKinds[b.Cohort] - clientKinds[a.Cohort]) })
	coreCount := runtime.GOMAXPROCS(0)
	for _, step := range []struct {
		name           string
		members        []runner.Member
		concurrency    int
		joins, settles bool
	}{
		{"starting %d servers", servers, coreCount, true, false},
		{"connecting %d servers", servers, warmUpsPerCore * coreCount, false, true},
		{"bootstrapping %d clients", clients, 2 * warmUpsPerCore * coreCount, true, true},
	} {
		s.reportProgress(step.name, len(step.members))
		if err := fleet.ForEach(ctx, step.members, step.concurrency, func(member runner.Member) (err error) {
			if step.joins {
				err = s.joinNode(nodes[member.ID], member.Cohort, member.Role == config.RoleServer)
			}
			if err == nil && step.settles {
				err = s.settle(ctx, nodes[member.ID])
			}
			if err != nil {
				err = fmt.Errorf("warm up %s %d: %w", member.Role, member.ID, err)
			}
			return err
		}); err != nil {
			return nil, err
		}
	}
	return slices.SortedFunc(maps.Values(nodes), func(a, b *fleet.Node) int { return cmp.Compare(a.Spec.ID, b.Spec.ID) }), nil
}
