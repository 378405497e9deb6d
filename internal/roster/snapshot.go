package roster

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// Encode returns a snapshot. Equal states have equal snapshots.
func (r *Roster) Encode() []byte { return codec.Encode(codec.Func(r.code)) }

// Decode reverses Encode.
func Decode(parameters *config.Parameters, snapshot []byte) (*Roster, error) {
	r := New(parameters)
	if err := codec.Decode(snapshot, codec.Func(r.code)); err != nil {
		return nil, err
	}
	return r, nil
}

func (r *Roster) code(c *codec.Codec) {
	c.FormatVersion("roster snapshot", 1)
	codec.Uint(c, &r.epoch)
	codec.Uint(c, &r.floor)
	r.policy.Code(c)
	r.previousPolicy.Code(c)
	codec.Uint(c, &r.policyEpoch)
	codec.Bytes(c, &r.governorState, unbounded)
	codec.Uint(c, &r.commandSequence)
	codec.Slice(c, &r.waivers, unbounded)
	for _, membership := range r.memberships {
		codec.Uint(c, &membership.lastNumber)
		membership.codeServers(c, r.epoch)
		membership.codeSpans(c)
	}
	r.codeDeclaration(c)
	r.codePrefixLengths(c)
	r.codeReportStates(c)
	r.codeLeasePeriods(c)
	r.codeConfiguration(c)
	r.codeRecentCommands(c)
	r.codeAdmissions(c)
	r.codeEarlierAdditions(c)
	r.legacyDeadline.CodeExtension(c, legacyDeadlineExtension)
	codec.Extension(c, filterHorizonExtension, &r.filterSuspension)
	r.codeWaivedServers(c)
	r.codeSmallViews(c)
	codec.Extension(c, formerMembersExtension, &r.formerMembers)
}

func (m *Membership) codeServers(c *codec.Codec, epoch view.Epoch) {
	servers := slices.Collect(m.byPosition.scan(keyspace.Prefix{}))
	codec.SliceFunc(c, &servers, unbounded, func(element **Server) {
		if c.IsEncoding() {
			(*element).code(c)
			return
		}
		server := &Server{}
		server.code(c)
		if m.byID[server.endpoint.ID] != nil || m.byNumber[server.number] != nil || server.number > m.lastNumber {
			c.Fail("server %s or its number %d is repeated or out of range", server.endpoint.ID, server.number)
		}
		for i, change := range server.changes {
			if change.epoch > epoch || i > 0 && change.epoch <= server.changes[i-1].epoch {
				c.Fail("status of server %s in epoch %d is out of order", server.endpoint.ID, change.epoch)
			}
		}
		server.position = server.endpoint.ID.Position()
		if m.addServer(server); server.expiryEpoch != 0 {
			m.expired[server] = struct{}{}
		}
		m.byChange.addServer(server, 0)
	})
	if c.IsDecoding() {
		m.byChange.sortChanges()
	}
}

func (s *Server) code(c *codec.Codec) {
	s.endpoint.Code(c)
	codec.Uint(c, &s.number)
	codec.Uint(c, &s.joinEpoch)
	codec.Uint(c, &s.expiryEpoch)
	codec.SliceFunc(c, &s.disks, unbounded, func(d *disk) {
		codec.Uint(c, &d.incarnation)
		codec.Uint(c, &d.counter)
	})
	codec.SliceFunc(c, &s.changes, unbounded, func(change *statusChange) {
		codec.Uint(c, &change.epoch)
		c.Flags(&change.status.isMember, &change.status.isSuspect)
		if change.status.isMember {
			identity.CodeAddress(c, &change.status.address)
			codec.Uint(c, &change.status.incarnation)
		}
	})
}

// codeSpans must follow codeServers, because it checks the spans against the regions.
func (m *Membership) codeSpans(c *codec.Codec) {
	var prefixes []keyspace.Prefix
	if c.IsEncoding() {
		prefixes = slices.SortedFunc(maps.Keys(m.spans), func(a, b keyspace.Prefix) int {
			return cmp.Or(a.First().Compare(b.First()), cmp.Compare(a.Len(), b.Len()))
		})
	} else {
		clear(m.spans)
	}
	codec.SliceFunc(c, &prefixes, unbounded, func(prefix *keyspace.Prefix) {
		prefix.Code(c)
		spans := m.spans[*prefix]
		if !c.IsEncoding() {
			spans = nil
		}
		codec.SliceFunc(c, &spans, unbounded, func(s *span) {
			codec.Uint(c, &s.first)
			codec.Uint(c, &s.end)
			codec.Uint(c, &s.previous)
		})
		m.spans[*prefix] = spans
	})
	if !c.IsDecoding() {
		return
	}
	m.root = buildRegion(keyspace.Prefix{}, slices.Collect(m.byPosition.scan(keyspace.Prefix{})))
	for region := range m.GetRegions() {
		if len(m.spans[region.prefix]) == 0 || m.getLastSpan(region.prefix).end != 0 {
			c.Fail("region %s of keyspace %d has no current view", region.prefix, m.version)
			return
		}
		region.viewEpoch = m.getLastSpan(region.prefix).first
	}
}
