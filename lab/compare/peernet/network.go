// Package peernet starts networks of go-libp2p-kad-dht nodes, "the peer", on a
// fleet whose workers are built from the module lab/kaddht.
package peernet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/fleet/worker"
	"github.com/wayfern/wayfern/lab/runner"
	"github.com/wayfern/wayfern/lab/world"
)

const (
	// bootstrapPeerCount is about the length of Kubo's default list.
	bootstrapPeerCount = 5
	// warmUpsPerCore keeps handshakes from timing out for lack of CPU.
	warmUpsPerCore = 4
)

// Network starts the peer's nodes. After WarmUp it is safe for concurrent use.
type Network struct {
	Fleet *fleet.Fleet
	Seed  uint64
	// HasSteadyRefresh is that of Join.
	HasSteadyRefresh bool

	// servers are those that start first, and protected the warm gateways among the first clients.
	servers   []identity.Endpoint
	protected []identity.PeerID
}

func (n *Network) joinNode(node *fleet.Node, cohort string, isSeeded bool) error {
	contacts := slices.DeleteFunc(slices.Clone(n.servers), func(server identity.Endpoint) bool { return server.ID == node.Endpoint.ID })
	rand.New(rand.NewPCG(n.Seed, uint64(node.Spec.ID))).Shuffle(len(contacts), func(i, j int) { contacts[i], contacts[j] = contacts[j], contacts[i] })
	if !isSeeded {
		contacts = contacts[:min(len(contacts), bootstrapPeerCount)]
	}
	return fleet.Notify(node, joinMethod, Join{Kind: clientKinds[cohort], Contacts: contacts, IsSeeded: isSeeded, Protected: n.protected, HasSteadyRefresh: n.HasSteadyRefresh})
}

// StartNode returns once a node has bootstrapped far enough to take calls.
func (n *Network) StartNode(member runner.Member) (*fleet.Node, error) {
	node, err := n.Fleet.Start(member.NodeSpec)
	if err != nil {
		return nil, err
	}
	return node, n.joinNode(node, member.Cohort, false)
}

// Settle returns once a node has the routing table and the connections of a long-running one.
func Settle(node *fleet.Node) error { return fleet.Notify(node, warmUpMethod, worker.None{}) }

// PadTable adds count contacts that do not run to the routing table of a server,
// so that its replies are as long as in a large network.
func PadTable(node *fleet.Node, count int) error { return fleet.Notify(node, padTableMethod, count) }

// WarmUp starts the first servers and clients, and returns when all have settled.
func (n *Network) WarmUp(ctx context.Context, members []runner.Member, reportProgress func(string)) (map[world.NodeID]*fleet.Node, error) {
	var servers, clients []runner.Member
	nodes := map[world.NodeID]*fleet.Node{}
	for _, member := range members {
		if member.Role == config.RoleCoordinator {
			continue
		}
		node, err := n.Fleet.Start(member.NodeSpec) // binds the address only
		if err != nil {
			return nil, err
		}
		if nodes[member.ID] = node; member.Role == config.RoleServer {
			servers, n.servers = append(servers, member), append(n.servers, node.Endpoint)
		} else if clients = append(clients, member); clientKinds[member.Cohort] == WarmFullTableClient {
			n.protected = append(n.protected, node.Endpoint.ID)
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
		reportProgress(fmt.Sprintf(step.name, len(step.members)))
		if err := fleet.ForEach(ctx, step.members, step.concurrency, func(member runner.Member) (err error) {
			if step.joins {
				err = n.joinNode(nodes[member.ID], member.Cohort, member.Role == config.RoleServer)
			}
			if err == nil && step.settles {
				err = Settle(nodes[member.ID])
			}
			if err != nil {
				err = fmt.Errorf("warm up %s %d: %w", member.Role, member.ID, err)
			}
			return err
		}); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}
