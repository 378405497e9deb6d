package peer

import (
	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

// newProfile returns nil for upgraded software, which blocks no step and so discloses nothing.
func (p *Peer) newProfile() *census.Profile {
	if p.config.Software.Version() != keyspace.BaseVersion {
		return nil
	}
	return new(census.Profile{Release: p.config.Software.Release, ProvidedCount: p.config.Catalog.GetCount()}.Sanitize())
}

func (p *Peer) listOldPeers(caller host.Caller, request *wire.GetOldPeers) wire.Message {
	if err := request.Authorization.Check(p.Router.Network, caller.ID, p.Router.Now()); err != nil {
		return wire.NewFailure(wire.FailureForbidden, "%v", err)
	}
	return &wire.OldPeers{Profile: p.newProfile(), Clients: p.counter.ListOldPeers(p.Router.Uptime())}
}

// noticeTally counts the replies to one round of heartbeats.
type noticeTally struct{ presentCount, absentCount int }

// recordNotice follows the majority of a client's servers, so that one of them can neither cause nor hide a warning.
func (h *heartbeat) recordNotice(tally *noticeTally, notice *policy.UpgradeNotice) {
	count := &tally.presentCount
	if notice == nil {
		count = &tally.absentCount
	}
	if *count++; *count > census.ServerCount/2 {
		h.notice = notice
	}
}

// getUpgradeNotice returns nil unless this peer is old and a dwell has begun.
func (p *Peer) getUpgradeNotice() *policy.UpgradeNotice {
	if p.config.Software.Version() != keyspace.BaseVersion {
		return nil
	}
	if holder := p.holders[keyspace.BaseVersion]; holder != nil && !holder.Member.IsRefused() {
		return p.Router.Directory.UpgradeNotice
	}
	return p.heartbeat.notice
}
