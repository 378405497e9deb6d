package compare

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/fleet/worker"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/world"
)

const (
	// bootstrapPeerCount is about the length of Kubo's default list.
	bootstrapPeerCount = 5
	// warmUpsPerCore keeps handshakes from timing out for lack of CPU.
	warmUpsPerCore = 4
)

// peerNetwork starts the nodes of a recording on the peer's workers.
type peerNetwork struct {
	fleet     *fleet.Fleet
	recording *Recording
	coreCount int
	// servers are those that start first, and protected the warm gateways among the first clients.
	servers   []identity.Endpoint
	protected []identity.PeerID
}

// bindNode allocates the address of a node, which does not run until joinNode.
func (n *peerNetwork) bindNode(start *history.PeerStart) (*fleet.Node, error) {
	spec := world.NodeSpec{ID: world.NodeID(start.Peer), Key: n.recording.Keys[start.Peer], Role: config.Role(start.Role), Disk: world.DiskWiped}
	if start.Disk == history.DiskKept {
		spec.Disk = world.DiskKept
	}
	return n.fleet.Start(spec)
}

func (n *peerNetwork) joinNode(node *fleet.Node, cohort string, isSeeded bool) error {
	contacts := slices.DeleteFunc(slices.Clone(n.servers), func(server identity.Endpoint) bool { return server.ID == node.Endpoint.ID })
	rand.New(rand.NewPCG(n.recording.Config.Seed, uint64(node.Spec.ID))).Shuffle(len(contacts), func(i, j int) { contacts[i], contacts[j] = contacts[j], contacts[i] })
	if !isSeeded {
		contacts = contacts[:min(len(contacts), bootstrapPeerCount)]
	}
	return fleet.Notify(node, joinMethod, Join{Kind: clientKinds[cohort], Contacts: contacts, IsSeeded: isSeeded, Protected: n.protected})
}

// startNode returns once a node has bootstrapped far enough to take calls.
func (n *peerNetwork) startNode(start *history.PeerStart) (*fleet.Node, error) {
	node, err := n.bindNode(start)
	if err != nil {
		return nil, err
	}
	return node, n.joinNode(node, start.Cohort, false)
}

// warmUp starts the peers that precede the load, and returns when all have settled.
func (n *peerNetwork) warmUp(ctx context.Context, reportProgress func(string)) (map[history.Peer]*fleet.Node, error) {
	var servers, clients []*history.PeerStart
	for _, event := range n.recording.Events {
		switch start := event.PeerStart; {
		case start == nil || event.Time >= n.recording.LoadStart:
		case start.Role == history.RoleServer:
			servers = append(servers, start)
		case start.Role == history.RoleClient:
			clients = append(clients, start)
		}
	}
	// A crawl takes longest, so gateways start first.
	slices.SortStableFunc(clients, func(a, b *history.PeerStart) int { return int(clientKinds[b.Cohort] - clientKinds[a.Cohort]) })
	nodes := map[history.Peer]*fleet.Node{}
	for _, start := range slices.Concat(servers, clients) {
		node, err := n.bindNode(start)
		if err != nil {
			return nil, err
		}
		if nodes[start.Peer] = node; start.Role == history.RoleServer {
			n.servers = append(n.servers, node.Endpoint)
		} else if clientKinds[start.Cohort] == WarmFullTableClient {
			n.protected = append(n.protected, node.Endpoint.ID)
		}
	}
	join := func(start *history.PeerStart) error {
		return n.joinNode(nodes[start.Peer], start.Cohort, start.Role == history.RoleServer)
	}
	settle := func(start *history.PeerStart) error {
		return fleet.Notify(nodes[start.Peer], warmUpMethod, worker.None{})
	}
	for _, stage := range []struct {
		name        string
		starts      []*history.PeerStart
		concurrency int
		steps       []func(*history.PeerStart) error
	}{
		{"starting %d servers", servers, n.coreCount, []func(*history.PeerStart) error{join}},
		{"connecting %d servers", servers, warmUpsPerCore * n.coreCount, []func(*history.PeerStart) error{settle}},
		{"bootstrapping %d clients", clients, 2 * warmUpsPerCore * n.coreCount, []func(*history.PeerStart) error{join, settle}},
	} {
		reportProgress(fmt.Sprintf(stage.name, len(stage.starts)))
		if err := runSteps(ctx, stage.starts, stage.concurrency, stage.steps); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

// runSteps runs steps in order for each of starts, and returns the first error.
func runSteps(ctx context.Context, starts []*history.PeerStart, concurrency int, steps []func(*history.PeerStart) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, start := range starts {
		group.Go(func() error {
			for _, step := range steps {
				if err := ctx.Err(); err != nil {
					return err
				}
				if err := step(start); err != nil {
					return fmt.Errorf("warm up %s %d: %w", start.Role, start.Peer, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// nodeFuture waits for the latest start or stop of a peer. Its node is nil after a stop.
type nodeFuture func() (*fleet.Node, error)

func newNodeFuture(operation func() (*fleet.Node, error)) nodeFuture {
	return sync.OnceValues(operation)
}
