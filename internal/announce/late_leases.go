package announce

import (
	"slices"

	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

// lateLeaseReplacer accompanies a write while a lease with earlier addresses may end after the
// latest expiry that servers accept. Those that had missed a fall of the lifetime may have taken it,
// and serve it until they get one of the same expiry. The others would refuse that one.
type lateLeaseReplacer struct {
	provider *Provider
	version  keyspace.Version
	// leases is those of the write.
	leases  []*record.Lease
	isAsked map[identity.PeerID]bool
	// replacements has leases again for each expiry. Only edits use it.
	replacements map[int64][]*record.Lease
}

// newLateLeaseReplacer returns nil if no holder can have such a lease for the serials of leases.
func (p *Provider) newLateLeaseReplacer(version keyspace.Version, leases []*record.Lease) *lateLeaseReplacer {
	if p.lastOutdatedExpiry <= p.Router.Network.GetMaxExpiry(p.getNow()).UnixMilli() {
		return nil
	}
	// A lease with unused serials is the shared one, whose ids are new.
	leases = slices.DeleteFunc(slices.Clone(leases), func(lease *record.Lease) bool { return getLastSerial(lease) > p.lastSerial })
	if len(leases) == 0 {
		return nil
	}
	return &lateLeaseReplacer{provider: p, version: version, leases: leases, isAsked: map[identity.PeerID]bool{}, replacements: map[int64][]*record.Lease{}}
}

// checkServer replaces the late leases of server. After a failure, repair or the next renewal does so.
func (r *lateLeaseReplacer) checkServer(server identity.Endpoint) {
	if r.isAsked[server.ID] {
		return
	}
	r.isAsked[server.ID] = true
	p, router := r.provider, r.provider.Router
	request := &wire.Extend{Context: router.Directory.NewContext(r.version, nil, nil)}
	host.Call(router, server, request, router.Network.RequestTimeout, func(reply *wire.ExtendReply, err error) {
		if r.isAsked[server.ID] = err == nil; err != nil || reply.StoredLeases == nil {
			return
		}
		var lateExpiry int64
		for _, lease := range *reply.StoredLeases {
			if lease.Provider == p.Key.ID() && !p.hasCurrentAddresses(lease) && lease.Verify(router.Network.ID) {
				lateExpiry = max(lateExpiry, lease.Expiry)
			}
		}
		if writtenExpiry, _ := getExpiryRange(r.leases); lateExpiry > writtenExpiry {
			r.sendReplacements(server, lateExpiry)
		}
	})
}

func (r *lateLeaseReplacer) sendReplacements(server identity.Endpoint, expiry int64) {
	p := r.provider
	var leases []*record.Lease
	p.editCatalog(func(e *edit) error {
		if leases = r.replacements[expiry]; leases != nil {
			return nil
		}
		for _, lease := range r.leases {
			leases = append(leases, e.signLeases(lease.Serials, expiry)...)
		}
		err := p.Catalog.SaveState(e.encodeState())
		if err == nil {
			r.replacements[expiry] = leases
		}
		return err
	}, func(err error) {
		if err != nil {
			return
		}
		isEnabled := func() bool { return p.isWritten(r.version) }
		writer.NewDirectSender(p.Router, p.throttle, r.version, p.getRetryTimeout(), isEnabled).SendLeases(server, leases)
	})
}
