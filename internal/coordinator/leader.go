package coordinator

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/admission"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// leader is the volatile state of one term of leadership. It has at most one
// entry in flight, so each entry is decided on the state that it will apply to.
type leader struct {
	*Coordinator
	electionTime time.Duration
	// applyTime is when the last entry was applied, or electionTime if that is later.
	applyTime  time.Duration
	epochTimer *host.Timer

	leases map[*roster.Server]*lease
	// scanTime is when leases were last checked for expiry.
	scanTime time.Duration
	// holdEnd is the time before which no lease expires.
	holdEnd time.Duration
	// nextShardHoldTime is when the loss of a shard may postpone holdEnd again.
	nextShardHoldTime time.Duration
	// renewingEpoch is the last epoch in which a third of the servers were known to renew.
	renewingEpoch view.Epoch
	// spreadRounds has the latest round of each server whose renewal was late.
	spreadRounds  map[*roster.Server]*spreadRound
	spreadPenalty spreadPenalty
	// removedViewEpochs is roster.Reports.ViewEpochs.
	removedViewEpochs map[*roster.Server]view.Epoch
	// overdueCounts has the overdue members of each keyspace at scanTime.
	overdueCounts [keyspace.MaxVersion + 1]int

	// changes indexes the changes that are queued or proposed.
	changes          map[serverKey]*change
	queued, proposed []*change

	// shards has the coordinators that take renewals.
	shards []int
	// subnetSizes caches countSubnetMembers within an epoch, or is nil.
	subnetSizes map[netip.Prefix]subnetSize
	// pendingCertificates are verified but not applied. proposedCertificates is those of the entry in flight.
	pendingCertificates, proposedCertificates map[identity.PeerID]admission.Terms

	commands    commandQueue
	observer    observer
	timestamper timestamper
	agreedClock agreedClock
	enforcement
	// governor replaces that of the Coordinator for this term.
	governor policy.Governor
	// listing is nil until somebody asks for it.
	listing *listing
	missing missingSources
}

type serverKey struct {
	keyspace keyspace.Version
	id       identity.PeerID
}

// change is a join or a removal that has not been applied. Its server gets no
// grant meanwhile.
type change struct {
	key serverKey
	// join is nil for a removal.
	join *roster.Join
	// isExpiry marks a removal that can make the server a suspect.
	isExpiry bool
	// retry serves the server's latest request again once the change is
	// applied, and reply answers it. Both are nil if no request waits.
	retry func()
	reply func(wire.Message)
}

func newLeader(c *Coordinator) *leader {
	now := c.host.Uptime()
	l := &leader{
		governor:     c.newTermGovernor(),
		Coordinator:  c,
		electionTime: now,
		applyTime:    now,
		scanTime:     now,
		leases:       map[*roster.Server]*lease{},
		spreadRounds: map[*roster.Server]*spreadRound{},
		changes:      map[serverKey]*change{},
		observer:     c.newObserver(),
		enforcement:  enforcement{grantees: map[identity.PeerID]grantee{}, electionEpoch: c.roster.GetEpoch()},
	}
	l.removedViewEpochs = map[*roster.Server]view.Epoch{}
	l.pendingCertificates = map[identity.PeerID]admission.Terms{}
	l.missing.reportTimes = map[*roster.Server]time.Duration{}
	l.holdExpiries()
	l.limitGroup()
	l.updateShards()
	l.epochTimer = host.NewTimer(c.host, l.proposeEpoch)
	l.epochTimer.Schedule(c.network.EpochInterval)
	return l
}

// stop answers the waiting requests of a deposed leader.
func (l *leader) stop() {
	l.epochTimer.Stop()
	for _, c := range slices.Concat(l.proposed, l.queued) {
		if c.reply != nil {
			c.reply(l.newRedirect())
		}
	}
	l.commands.replyToAll(l.newRedirect())
}

func (l *leader) addChange(key serverKey, join *roster.Join) *change {
	c := &change{key: key, join: join}
	l.changes[key] = c
	return c
}

// queueChange puts a join, or a departure if join is nil, into the next epoch.
func (l *leader) queueChange(key serverKey, join *roster.Join) *change {
	c := l.addChange(key, join)
	l.queued = append(l.queued, c)
	return c
}

// await keeps only a server's latest request, so that two requests with
// different addresses cannot replace each other's listing forever.
func (c *change) await(reply func(wire.Message), retry func()) {
	if c.reply != nil {
		c.reply(wire.NewFailure(wire.FailureBusy, "a later request of the same server replaced this one"))
	}
	c.reply, c.retry = reply, retry
}

// proposeEpoch stamps the entry with the time since the last one was applied.
// That one was committed earlier and this one will be committed later, so a
// difference of epochs never exceeds the real time between their commits.
func (l *leader) proposeEpoch() {
	base := l.roster.GetEpoch()
	entry := &roster.Entry{Base: base, Epoch: base + view.Epoch(max(1, (l.host.Uptime()-l.applyTime).Milliseconds()))}
	l.proposed, l.queued = l.queued, nil
	l.updateShards()
	changes := l.scanLeases(entry)
	for _, c := range l.proposed {
		target := &changes[c.key.keyspace]
		if c.join != nil {
			target.Joins = append(target.Joins, *c.join)
		} else if !c.isExpiry {
			target.Departures = append(target.Departures, c.key.id)
		}
	}
	entry.Changes = slices.DeleteFunc(changes, func(c roster.Changes) bool { return c.IsEmpty() })
	l.addCertificates(entry)
	if now, isAgreed := l.getAgreedTime(); isAgreed || l.roster.GetEpoch() == 0 {
		l.roster.AddLegacyDeadline(entry, now)
	}
	if l.govern(entry); entry.Reconfiguration == nil {
		entry.Reconfiguration = l.advanceRevisions()
	}
	l.roster.AddViewReports(entry, func(server *roster.Server) view.Epoch { return l.getLease(server).viewEpoch })
	l.roster.RenewHolds(entry, l.getReports())
	if err := l.node.Propose(codec.Encode(entry)); err != nil {
		l.logger.Debug("deposed before proposing an epoch", "epoch", entry.Epoch, "error", err)
	}
}

// finishEpoch runs when the proposed entry has been applied.
func (l *leader) finishEpoch() {
	l.applyTime = l.host.Uptime()
	l.epochTimer.Schedule(l.network.EpochInterval)
	applied := l.proposed
	l.proposed, l.subnetSizes = nil, nil
	l.removeAppliedCertificates()
	for _, c := range applied {
		delete(l.changes, c.key)
		if server := l.findServer(c.key); c.join != nil {
			l.leases[server] = &lease{renewalTime: l.applyTime, streakStart: l.applyTime}
		} else {
			l.removedViewEpochs[server] = l.getLease(server).viewEpoch
			delete(l.leases, server)
		}
	}
	maps.DeleteFunc(l.removedViewEpochs, func(server *roster.Server, _ view.Epoch) bool { return !server.HasExpiry() })
	for _, c := range applied {
		if c.retry != nil {
			c.retry()
		}
	}
	l.commands.finishProposed()
	l.refreshTimestamp()
	l.limitGroup()
	if l.findProposal() != nil {
		l.certifyProposal() // in time for the next epoch
	}
}

func (l *leader) findServer(key serverKey) *roster.Server {
	return l.roster.GetMembership(key.keyspace).FindServer(key.id)
}
