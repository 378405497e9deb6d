package routing

import (
	"encoding/binary"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// A view's members and their prekeys stay within maxMembersSize, which two padded packets pay for.
	maxMembersSize = 5450
	memberSize     = 42
	prekeySize     = 101
	// minMemberPrekeyCount covers the replicas of the keys near the target, in a view of any size.
	minMemberPrekeyCount = 30
)

// knownPrekey is the prekey that a peer uses for one server. The transport verifies it, and a false one costs a handshake.
type knownPrekey struct {
	identity.Prekey
	// isFromOwner means that the server itself has sent it. Only those are passed on,
	// so a faulty server misleads only the peers that ask it.
	isFromOwner bool
	// isSuspect means that a query has taken a second round trip, because of it or because of a large reply.
	isSuspect bool
}

// prekeyTable has the prekeys of servers, by the start of their ids. The zero value is empty.
type prekeyTable struct {
	// current replaces previous when it is full, and at rotationTime, when all of previous has expired.
	current, previous map[uint64]knownPrekey
	rotationTime      time.Duration
}

func (t *prekeyTable) get(server identity.PeerID) knownPrekey {
	key := binary.LittleEndian.Uint64(server[:])
	if known, isKnown := t.current[key]; isKnown {
		return known
	}
	return t.previous[key]
}

func (t *prekeyTable) set(server identity.PeerID, known knownPrekey, uptime time.Duration) {
	if uptime >= t.rotationTime || len(t.current) >= maxGenerationSize {
		t.current, t.previous, t.rotationTime = map[uint64]knownPrekey{}, t.current, uptime+identity.PrekeyLifetime
	}
	t.current[binary.LittleEndian.Uint64(server[:])] = known
}

// findPrekey returns an unexpired prekey of server, or the zero value.
func (r *Router) findPrekey(server identity.PeerID, now time.Time) knownPrekey {
	if known := r.prekeys.get(server); known.IsValidAt(now) {
		return known
	}
	return knownPrekey{}
}

// findSharedPrekey returns the prekey of server for a reply, or the zero value.
func (r *Router) findSharedPrekey(server identity.PeerID, now time.Time) identity.Prekey {
	if server == r.config.Self.Endpoint.ID {
		return r.GetPrekey()
	}
	if known := r.findPrekey(server, now); known.isFromOwner {
		return known.Prekey
	}
	return identity.Prekey{}
}

// GetMemberPrekeys returns wire.QueryReply.MemberPrekeys for v. In a large view, only the members closest to target have one.
func (r *Router) GetMemberPrekeys(v *view.View, target keyspace.Position) []identity.Prekey {
	prekeys, now := make([]identity.Prekey, len(v.Members)), r.Now()
	for _, i := range v.SelectClosest(target, max((maxMembersSize-len(v.Members)*memberSize)/prekeySize, minMemberPrekeyCount)) {
		prekeys[i] = r.findSharedPrekey(v.Members[i].Endpoint.ID, now)
	}
	return prekeys
}

// preparePrekeys returns the prekey for a query to server, and makes the query ask for a
// newer one if that is due. A server passes it on, so it asks as soon as the owner has replaced it.
func (r *Router) preparePrekeys(server identity.PeerID, query *Query) identity.Prekey {
	now := r.Now()
	known := r.findPrekey(server, now)
	if query.NeedsPrekey = known.isSuspect || !known.IsValidAt(now.Add(identity.PrekeyInterval)); r.isServer() {
		query.NeedsPrekey = !known.isFromOwner || !known.IsCurrentAt(now)
	}
	if query.Sender != nil {
		query.SenderPrekeyExpiry = r.GetPrekey().Expiry
	}
	return known.Prekey
}

// suspectPrekey follows a query to server that took a second round trip. A false prekey with
// a late expiry would keep a client from adopting the true one. The client uses it until it
// has another, since a true one saves a handshake, and a false one costs no more than none.
func (r *Router) suspectPrekey(server identity.PeerID) {
	if known := r.prekeys.get(server); !r.isServer() && known.Expiry != 0 {
		r.prekeys.set(server, knownPrekey{Prekey: known.Prekey, isSuspect: true}, r.Uptime())
	}
}

// recordPrekeys keeps the prekeys in a reply of server.
func (r *Router) recordPrekeys(server identity.PeerID, reply *wire.QueryReply) {
	if reply.Prekey.Expiry != 0 {
		r.prekeys.set(server, knownPrekey{Prekey: reply.Prekey, isFromOwner: true}, r.Uptime())
	}
	if len(reply.Contacts)+len(reply.MemberPrekeys) == 0 {
		return
	}
	now, uptime := r.Now(), r.Uptime()
	addReferred := func(owner identity.PeerID, prekey identity.Prekey) {
		if known := r.findPrekey(owner, now); (prekey.Expiry > known.Expiry || known.isSuspect) && prekey.IsValidAt(now) && (!known.isFromOwner || !r.isServer()) {
			r.prekeys.set(owner, knownPrekey{Prekey: prekey}, uptime)
		}
	}
	for i := range reply.Contacts {
		addReferred(reply.Contacts[i].Endpoint.ID, reply.Contacts[i].Prekey)
	}
	if v := reply.Context.View; v != nil && len(reply.MemberPrekeys) == len(v.Members) {
		for i, prekey := range reply.MemberPrekeys {
			addReferred(v.Members[i].Endpoint.ID, prekey)
		}
	}
}

// refreshMemberPrekey probes a member of this server's regions that names a later prekey
// than the known one, as after its restart. Anyone can send that query, so it carries no prekey.
func (r *Router) refreshMemberPrekey(sender identity.Endpoint, expiry int64) {
	known := r.prekeys.get(sender.ID)
	if known.Expiry == 0 || expiry <= known.Expiry {
		return
	}
	for _, s := range r.spaces {
		if v := r.findOwnView(s.version); v != nil {
			if member := v.FindMember(sender.ID); member != nil && member.Endpoint == sender {
				r.prekeys.set(sender.ID, knownPrekey{Prekey: known.Prekey}, r.Uptime()) // makes the probe ask for it
				r.probe(sender)
			}
		}
	}
}

// NeedsHandshake reports whether a query to server is expected to take two round trips.
// Replies leave a prekey that outlasts their session, so few sessions exist without one.
func (r *Router) NeedsHandshake(server identity.Endpoint) bool {
	return r.findPrekey(server.ID, r.Now()).Expiry == 0
}
