package roster

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
)

// waivedServersExtension is the codec.Extension of snapshots that has the waived servers.
const waivedServersExtension = 102

// IsWaived reports whether an operator has given up the server's records since it was last listed. It is false for nil.
func (s *Server) IsWaived() bool { return s != nil && s.isWaived }

// ListRemoved returns the servers of selection that were listed within the horizon and are not now, in no order.
func (m *Membership) ListRemoved(selection *policy.Selection) []*Server {
	isSelected := selection.NewMatcher()
	return slices.DeleteFunc(slices.Collect(maps.Values(m.byID)), func(server *Server) bool { return server.IsMember() || !isSelected(server.endpoint) })
}

// applySelectedLoss runs policy.CommandDeclareServersCrashed or policy.CommandWaiveServers.
func (r *Roster) applySelectedLoss(command *policy.Command) {
	for _, m := range r.memberships {
		for _, server := range m.ListRemoved(command.Selection) {
			if server.isWaived = server.isWaived || command.Kind == policy.CommandWaiveServers; server.HasExpiry() {
				m.update(server, status{}, 0, r.epoch)
			}
		}
	}
}

type waivedServers []serverNumber

func (list *waivedServers) Code(c *codec.Codec) {
	codec.Slice(c, (*[]serverNumber)(list), unbounded)
}

func (r *Roster) codeWaivedServers(c *codec.Codec) {
	var present *waivedServers
	for _, m := range r.memberships {
		for server := range m.byPosition.scan(keyspace.Prefix{}) {
			if server.isWaived {
				present = cmp.Or(present, &waivedServers{})
				*present = append(*present, serverNumber{m.version, server.number})
			}
		}
	}
	if codec.Extension(c, waivedServersExtension, &present); present == nil || !c.IsDecoding() {
		return
	}
	for _, waived := range *present {
		if server := r.GetMembership(waived.keyspace).byNumber[waived.number]; server != nil {
			server.isWaived = true
		} else {
			c.Fail("waived server %d of keyspace %d is unknown", waived.number, waived.keyspace)
		}
	}
}
