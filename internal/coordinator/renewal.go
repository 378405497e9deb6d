package coordinator

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// lease is what this leader has heard from a member's listed incarnation.
type lease struct {
	// renewalTime is when a renewal was last accepted or granted. Before the
	// first, it is when the server was listed or the leader elected.
	renewalTime time.Duration
	// streakStart is since when the server has renewed without being overdue.
	streakStart time.Duration
	// counter is the highest that was reported, replicated or not.
	counter    uint64
	hasRenewed bool
	software   keyspace.Version
	report     census.Report
	// hasSpread means that a returned suspect has confirmed a spread, and nextSpreadTime is the earliest next request.
	hasSpread      bool
	nextSpreadTime time.Duration
	// nextRepeatTime is the earliest next request of repeatSpreads.
	nextRepeatTime time.Duration
	// unconfirmedCount is the requests of either kind since the member last confirmed a spread.
	unconfirmedCount int
	// viewEpoch is that of the last granted request. sentViewEpoch is the first later view that a grant had, at sentViewTime.
	viewEpoch, sentViewEpoch view.Epoch
	sentViewTime             time.Duration
}

// getLease returns the lease of a member.
func (l *leader) getLease(server *roster.Server) *lease {
	found := l.leases[server]
	if found == nil {
		found = &lease{renewalTime: l.electionTime, streakStart: l.electionTime}
		l.leases[server] = found
	}
	return found
}

func checkRenew(request *wire.Renew) *wire.Failure {
	if failure := checkKeyspace(request.Disk.Keyspace); failure != nil {
		return failure
	}
	if request.Disk.Keyspace > request.Software {
		return wire.NewFailure(wire.FailureUnsupported, "keyspace %d is unknown to software version %d", request.Disk.Keyspace, request.Software)
	}
	if ip := request.Address.Addr().Unmap(); !ip.IsValid() || ip.IsUnspecified() || ip.IsMulticast() || request.Address.Port() == 0 {
		return wire.NewFailure(wire.FailureInvalid, "other peers cannot reach the address %s; advertise a specific IP address and a port other than 0", request.Address)
	}
	return nil
}

// checkCounter fails if the incarnation has reported a higher counter. server may be nil.
func (l *leader) checkCounter(server *roster.Server, disk wire.Disk) *wire.Failure {
	highest := server.GetCounter(disk.Incarnation)
	if server.IsListedWith(disk.Incarnation) {
		highest = max(highest, l.getLease(server).counter)
	}
	if disk.Counter < highest {
		return wire.NewFailure(wire.FailureStaleDisk, "incarnation %d has counter %d, but has reported %d before", disk.Incarnation, disk.Counter, highest)
	}
	return nil
}

func (c *Coordinator) handleRenew(id identity.PeerID, request *wire.Renew, reply func(wire.Message)) {
	if failure := checkRenew(request); failure != nil || c.leader != nil || !c.isSharded() {
		c.runOnLeader(failure, reply, func(l *leader) {
			l.renew(id, request, false, func(message wire.Message) {
				if decided, isDecision := message.(*decision); isDecision {
					c.sendDecision(decided, reply)
				} else {
					reply(message)
				}
			})
		})
		return
	}
	// The server gives up on this coordinator after RenewInterval.
	c.relayRenewal(&relayedRenewal{id: id, request: *request, deadline: c.host.Uptime() + c.network.RenewInterval*3/4, reply: reply})
}

// getListedEndpoint drops zones and IPv4 mappings, as the encoding does.
func getListedEndpoint(id identity.PeerID, request *wire.Renew) identity.Endpoint {
	return identity.Endpoint{ID: id, Address: netip.AddrPortFrom(request.Address.Addr().Unmap().WithZone(""), request.Address.Port())}
}

// isListedAs reports whether request needs no change of server, which may be nil.
func isListedAs(server *roster.Server, endpoint identity.Endpoint, request *wire.Renew) bool {
	return server.IsListedWith(request.Disk.Incarnation) && server.GetEndpoint() == endpoint
}

// renew grants a lease, after listing the server if needed. isReachable means
// that it has answered dialBack. reply gets a *decision in place of a *wire.Grant.
func (l *leader) renew(id identity.PeerID, request *wire.Renew, isReachable bool, reply func(wire.Message)) {
	if epoch := l.roster.GetEpoch(); request.ViewEpoch > epoch {
		reply(wire.NewFailure(wire.FailureRefused, "the caller has a view of epoch %d, but the current epoch is %d: the coordinators have lost their history, and need `wayfern network rebuild`", request.ViewEpoch, epoch))
		return
	}
	key := serverKey{request.Disk.Keyspace, id}
	server := l.findServer(key)
	certificate, admissionFailure := l.admitServer(id, request)
	if failure := cmp.Or(l.checkAddressFamily(getListedEndpoint(id, request)), admissionFailure, l.checkDuplicate(getListedEndpoint(id, request), request.Disk), l.checkCounter(server, request.Disk)); failure != nil {
		reply(failure)
		return
	}
	endpoint, pending := getListedEndpoint(id, request), l.changes[key]
	if pending == nil && ((request.NeedsDialBack || l.isMissingGrants(server, request)) && !isReachable || !isListedAs(server, endpoint, request)) {
		if failure := l.admitToSubnet(key, endpoint.Address, isReachable); failure != nil {
			reply(failure)
			return
		}
		if !isReachable {
			l.checkProcess(endpoint, request, reply, func(isReachable bool) {
				switch {
				case l.leader != l:
					reply(l.newRedirect())
				case !isReachable: // this leader may be the one that is cut off
					l.runOnLeader(nil, reply, func(*leader) {
						reply(wire.NewFailure(wire.FailureRefused, "the server does not answer at its advertised address %s", endpoint.Address))
					})
				default:
					l.renew(id, request, true, reply)
				}
			})
			return
		}
		pending = l.queueChange(key, &roster.Join{Endpoint: endpoint, Incarnation: request.Disk.Incarnation, Counter: request.Disk.Counter})
	}
	if certificate != nil { // only now, since no listing would show the certificate of a server that fails to join
		l.pendingCertificates[id] = *certificate
	}
	// A backup of a new disk needs no committed jump: without a view it is a new incarnation, and with one it is verified.
	if committed := server.GetCounter(request.Disk.Incarnation); pending == nil && committed > 0 && request.Disk.Counter >= committed+wire.MinCounterJump {
		pending = l.queueChange(key, &roster.Join{Endpoint: endpoint, Incarnation: request.Disk.Incarnation, Counter: request.Disk.Counter})
	}
	if pending != nil {
		pending.await(reply, func() { l.renew(id, request, isReachable, reply) })
		return
	}
	reply(l.grantLease(server, request))
}

// grantLease fixes the grant's content now, so that it describes one epoch
// however long the signatures take.
func (l *leader) grantLease(server *roster.Server, request *wire.Renew) *decision {
	granted, now := l.getLease(server), l.host.Uptime()
	if l.isOverdue(granted, now) {
		granted.streakStart = now
	}
	granted.renewalTime, granted.hasRenewed = now, true
	l.recordGrantee(server.GetEndpoint().ID, request)
	granted.counter, granted.software, granted.report = request.Disk.Counter, request.Software, request.Report

	viewID := l.roster.GetMembership(request.Disk.Keyspace).GetViewID(server.GetPosition())
	l.recordViews(granted, request.ViewEpoch, viewID.Epoch)
	grant := &wire.Grant{
		Epoch:     l.roster.GetEpoch(),
		Horizon:   l.roster.GetHorizon(),
		Update:    wire.Update{Sequence: l.roster.GetRevisions().GetSequence()},
		Waivers:   l.roster.GetKeyspaceWaivers(request.Disk.Keyspace, viewID.Prefix),
		IsSettled: l.roster.IsSettled(server.GetJoinEpoch()),
		Timestamp: l.selectTimestamp(request),

		UpgradeNotice:    l.selectUpgradeNotice(request),
		FilterHorizon:    l.roster.GetFilterHorizon(),
		LegacyDeadline:   l.roster.GetLegacyDeadline(),
		CertificateTime:  l.roster.GetAdmissions().GetCertificate(server.GetEndpoint().ID).IssueTime,
		CoordinatorIndex: l.findShard(server.GetPosition()),
	}
	for _, index := range l.shards {
		grant.Shards |= 1 << index
	}
	decided := &decision{grant: grant}
	if request.ViewEpoch != viewID.Epoch {
		decided.needed = append(decided.needed, subject{viewID: viewID})
	}
	if sequence := l.roster.GetPolicy().Sequence; request.PolicySequence != sequence {
		decided.needed = append(decided.needed, subject{isPolicy: true, policySequence: sequence})
	}
	return decided
}
