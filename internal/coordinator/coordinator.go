// Package coordinator implements the processes that agree on the membership and
// the policy of a network, grant leases and certify views. A Coordinator is a
// state machine on a host.Host.
package coordinator

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coordinator/consensus"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/policy"
	relaying "github.com/wayfern/wayfern/internal/relay"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// Config is what a Coordinator is made of.
type Config struct {
	// Network starts as the network file. The coordinator keeps it at the latest revision.
	Network *config.Network
	// Key must belong to one of Network.Coordinators.
	Key     identity.Key
	Storage Storage
	// State keeps the revisions apart from Storage. It may be nil.
	State store.State
	// HasLostHistory means that Storage is empty because it replaces a damaged one.
	HasLostHistory bool
	// IsFoundingForbidden means that Key may have run in this network with another Storage.
	IsFoundingForbidden bool
	// Governor may be nil, and then the policy never changes.
	Governor policy.Governor
	// OnRevision, if not nil, runs after Network has changed.
	OnRevision func()
	// Logger may be nil.
	Logger *slog.Logger
}

// Status is a coordinator's own state.
type Status struct {
	IsLeader bool `json:"is_leader"`
	// IsReady means that the coordinator knows a leader and votes.
	IsReady bool `json:"is_ready"`
	// Epoch is the last epoch that it has applied.
	Epoch view.Epoch `json:"epoch"`
	// IsReplaced means that a revision has replaced or removed its key.
	IsReplaced    bool                           `json:"is_replaced,omitempty"`
	Configuration membership.ConfigurationStatus `json:"configuration"`
	// SpareCounts has, on the leader and for each keyspace, the renewing members beyond
	// those that are needed to confirm writes and to remove the silent ones.
	SpareCounts [keyspace.MaxVersion + 1]int `json:"-"`
}

// Coordinator is one member of the committee. It implements host.Handler.
type Coordinator struct {
	host host.Host
	// relays is host, which routes calls around broken links.
	relays   *relaying.Host
	network  *config.Network
	key      identity.Key
	governor policy.Governor
	logger   *slog.Logger
	// index is this coordinator's index in the committee.
	index int
	// processID is wire.Sender.ProcessID.
	processID    uint64
	fellows      [identity.MaxCommitteeSize]fellow
	displacement displacement
	witnesses    witnesses

	configuration *membership.Configuration
	onRevision    func()
	saver         revisionSaver
	// nextUpdateTime is when the revisions of a caller with an unknown key may be verified again.
	nextUpdateTime time.Duration

	node       *consensus.Node
	roster     *roster.Roster
	churn      churnMeter
	continuity continuity
	// leader is nil unless this coordinator leads.
	leader *leader

	epochWaiters []*epochWaiter
	signer       signer
	relay        relay
	// rebuildPlan is nil unless one awaits an operator's signature.
	rebuildPlan *RebuildPlan
}

// New loads the storage, which blocks, and starts the coordinator. It must be
// called as a callback of h.
func New(h host.Host, config Config) (*Coordinator, error) {
	if config.Network == nil || config.Storage == nil {
		return nil, errors.New("a coordinator needs Config.Network and Config.Storage")
	}
	relays := relaying.NewHost(h, config.Network, config.Key.ID())
	c := &Coordinator{host: relays, relays: relays, network: config.Network, key: config.Key, governor: config.Governor, logger: config.Logger}
	relays.Topology = (*topology)(c)
	if c.logger == nil {
		c.logger = slog.New(slog.DiscardHandler)
	}
	if c.network.StartNewOnly && c.governor == nil {
		return nil, errors.New("the network file sets start_new_only, which this software cannot honor; run the coordinator with wayfern")
	}
	count := len(c.network.Coordinators)
	if count > identity.MaxCommitteeSize {
		return nil, fmt.Errorf("the network has %d coordinators, but at most %d are supported", count, identity.MaxCommitteeSize)
	}
	if c.index = c.findCoordinator(c.key.ID()); c.index < 0 {
		return nil, fmt.Errorf("peer id %s is not one of the %d coordinators in the network file", c.key.ID(), count)
	}
	c.relay.timer = host.NewTimer(h, c.forwardRenewals)
	c.signer = signer{cache: map[subject]*certification{}, timer: host.NewTimer(h, c.requestSignatures)}
	c.configuration, c.onRevision = membership.NewConfiguration(c.network), config.OnRevision
	c.configuration.Logger, c.configuration.OnChange = c.logger, c.applyRevision
	c.processID = (h.Random().Uint64() ^ uint64(h.Now().UnixNano())) | 1
	c.witnesses = witnesses{members: map[identity.PeerID]view.Epoch{}, others: map[identity.PeerID]view.Epoch{}, addresses: map[identity.PeerID]netip.AddrPort{}, viewSources: map[uint16]identity.Endpoint{}, startTime: h.Uptime()}
	savedRevisions, hasHistory := c.loadRevisions(config.State)
	var err error
	c.node, err = consensus.New(consensus.Config{
		Host:                host.Prioritize(h),
		Index:               c.index,
		Count:               count,
		ElectionTimeout:     c.network.RenewInterval,
		Storage:             config.Storage,
		HasLostHistory:      config.HasLostHistory || hasHistory,
		IsFoundingForbidden: config.IsFoundingForbidden,
		IsLogWitnessed:      c.isLogWitnessed,
		Machine:             (*machine)(c),
		Call:                c.callRaft,
		Logger:              c.logger,
	})
	if err != nil {
		return nil, err
	}
	if c.configuration.GetSequence() > 0 { // from the snapshot, before c.node was set
		c.node.ApplyRevision(len(c.network.Coordinators), c.network.RenewInterval, c.network.RebuildEpoch)
	}
	c.saver.state = config.State
	c.configuration.Absorb(&wire.Update{Revisions: savedRevisions})
	c.saveRevisions()
	h.AfterFunc(c.network.RenewInterval, c.pollRevisions)
	return c, nil
}

// findCoordinator returns the index of id in the committee, or -1.
func (c *Coordinator) findCoordinator(id identity.PeerID) int {
	return slices.IndexFunc(c.network.Coordinators, func(endpoint identity.Endpoint) bool { return endpoint.ID == id })
}

// GetStatus must be called as a callback of the host.
func (c *Coordinator) GetStatus() Status {
	status := Status{
		IsLeader: c.leader != nil && c.node.IsVoter(), // nobody deposes a single coordinator whose disk fails
		IsReady:  c.isReady(),
		Epoch:    c.roster.GetEpoch(),

		IsReplaced:    c.isReplaced(),
		Configuration: c.configuration.GetStatus(),
	}
	if c.leader != nil {
		status.SpareCounts = c.leader.countSpareMembers()
	}
	return status
}

func (c *Coordinator) isReady() bool {
	leaderIndex, hasLeader := c.node.FindLeader()
	return hasLeader && c.node.IsVoter() && (leaderIndex != c.index || c.leader != nil) && !c.isReplaced() && !c.isLagging(leaderIndex)
}

// HandleRequest implements host.Handler.
func (c *Coordinator) HandleRequest(caller host.Caller, request wire.Message, reply func(wire.Message)) {
	if wire.IsAuthenticated(request) && caller.ID == (identity.PeerID{}) {
		reply(wire.NewFailure(wire.FailureForbidden, "%T needs an authenticated caller", request))
		return
	}
	if _, isGetUpdate := request.(*wire.GetUpdate); c.isReplaced() && !isGetUpdate {
		reply(wire.NewFailure(wire.FailureBusy, "coordinator %d has been replaced", c.index))
		return
	}
	if c.relays.ServeRequest(caller, request, reply) {
		return
	}
	switch request := request.(type) {
	case *wire.Consensus:
		c.handleConsensus(caller.ID, request, reply)
	case *wire.GetSeeds:
		if c.roster.GetEpoch() == 0 { // the caller would keep to a coordinator that answers
			reply(wire.NewFailure(wire.FailureBusy, "coordinator %d knows no server, because it has not caught up", c.index))
		} else {
			reply(c.getSeeds(request))
		}
	case *wire.GetHistory:
		reply(c.getHistory(request))
	case *wire.Renew:
		if request.RevisionSequence < c.network.RebuildEpoch { // its disk belongs to another history, so it gets only the revisions
			reply(&wire.Grant{Update: c.configuration.NewUpdate(request.RevisionSequence)})
			return
		}
		if c.mayBeFormerMachine(request) {
			reply(&wire.Redirect{LeaderIndex: c.index})
			return
		}
		c.recordWitness(caller.ID, request)
		c.handleRenewals(caller.ID, request, c.attachRevisions(request, reply))
	case *wire.GetUpdate:
		reply(new(c.configuration.NewUpdate(request.Sequence)))
	case *wire.Leave:
		c.runOnLeader(checkKeyspace(request.Disk.Keyspace), reply, func(l *leader) { l.leave(caller.ID, request, reply) })
	case *wire.ReportMissingSources:
		c.runOnLeader(checkKeyspace(request.Keyspace), reply, func(l *leader) { reply(l.recordMissingSources(caller.ID, request)) })
	case *wire.Execute:
		c.runOnLeader(c.checkCommand(&request.Command), reply, func(l *leader) { l.queueCommand(&request.Command, reply) })
	case *wire.GetHealth:
		reply(&wire.Health{IsLeader: c.leader != nil, IsReady: c.isReady(), Operators: new(wire.Operators(c.network.Operators))})
	case *wire.GetServers:
		c.runOnLeader(nil, reply, func(l *leader) { reply(l.listServers(request)) })
	case *wire.GetStatus:
		c.runOnLeader(nil, reply, func(l *leader) { l.reportStatus(reply) })
	default:
		reply(wire.NewFailure(wire.FailureUnsupported, "a coordinator does not serve %T", request))
	}
}

// runOnLeader replies with failure if that is not nil. Otherwise it runs serve
// once a quorum has confirmed this leader after the request arrived.
func (c *Coordinator) runOnLeader(failure *wire.Failure, reply func(wire.Message), serve func(*leader)) {
	switch l := c.leader; {
	case failure != nil:
		reply(failure)
	case l == nil:
		reply(c.newRedirect())
	default:
		c.node.ConfirmLeadership(func(isConfirmed bool) {
			if isConfirmed {
				serve(l)
			} else {
				reply(c.newRedirect())
			}
		})
	}
}

func (c *Coordinator) newRedirect() wire.Message {
	if index, hasLeader := c.node.FindLeader(); hasLeader && index != c.index {
		return &wire.Redirect{LeaderIndex: index}
	}
	return wire.NewFailure(wire.FailureBusy, "coordinator %d knows no leader", c.index)
}
