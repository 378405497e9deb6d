package peer

import (
	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

// heartbeat is a client's part of the census. The replies also keep its policy
// and the view of its own region current.
type heartbeat struct {
	timer       *host.Timer
	lookupCount uint64
	isResolving bool
	// notice is as in recordNotice, or nil.
	notice *policy.UpgradeNotice
}

func (p *Peer) sendHeartbeats() {
	router, position := p.Router, p.config.Key.ID().Position()
	// A server that is only unhealthy or cut off belongs to the server share.
	if holder := p.holders[keyspace.BaseVersion]; holder != nil && !holder.Member.IsRefused() {
		p.heartbeat.timer.Schedule(router.Network.HeartbeatInterval)
		return
	}
	v := router.Directory.FindView(keyspace.BaseVersion, position)
	if v == nil {
		p.heartbeat.timer.Schedule(min(router.Network.ProbeInterval, router.Network.HeartbeatInterval) / 4)
		p.revalidateOwnRegion()
		return
	}
	p.heartbeat.timer.Schedule(host.Jitter(router, router.Network.HeartbeatInterval))
	request := &wire.Heartbeat{Context: router.Directory.NewContext(keyspace.BaseVersion, v, nil), Version: p.config.Software.Version(), LookupCount: p.heartbeat.lookupCount}
	request.TimestampRequest, p.heartbeat.lookupCount = router.Policy.NewTimestampRequest(), 0
	request.Profile = p.newProfile()
	servers := router.RankServers(keyspace.BaseVersion, position, v, nil)
	servers = servers[:min(len(servers), census.ServerCount)]
	failureCount, sendTime, notices := 0, router.Uptime(), &noticeTally{}
	for _, server := range servers {
		host.Call(router, server, request, router.Network.RequestTimeout, func(reply *wire.HeartbeatReply, err error) {
			if err == nil && router.Directory.Absorb(&reply.Context) {
				router.Policy.RecordReply(server.ID, sendTime, reply.Timestamp)
				p.heartbeat.recordNotice(notices, reply.UpgradeNotice)
			}
			// A server with no view of this position has moved to another region.
			if err != nil || reply.Context.ViewEpoch == 0 {
				if failureCount++; failureCount == len(servers) {
					p.revalidateOwnRegion()
				}
			}
		})
	}
	if len(servers) == 0 {
		p.revalidateOwnRegion()
	}
}

func (p *Peer) revalidateOwnRegion() {
	if p.heartbeat.isResolving {
		return
	}
	p.heartbeat.isResolving = true
	p.Router.CheckOwnView(keyspace.BaseVersion, func(bool) { p.heartbeat.isResolving = false })
}
