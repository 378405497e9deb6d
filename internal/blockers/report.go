// Package blockers finds the old peers that keep the migration from its next step. One process asks every
// server on an operator's behalf, so the coordinators store and learn nothing of clients. See journal/blockers.md.
package blockers

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// RelayedSubnet stands for the subnet of the clients that reach their servers through relays.
const RelayedSubnet = "relayed"

// maxRowCount bounds the groups, and the providers, that servers can make a process keep.
const maxRowCount = 1 << 20

// Server is a server that does not count as upgraded.
type Server struct {
	ID      identity.PeerID `json:"id"`
	Address netip.AddrPort  `json:"address"`
	// State is "active", "silent" or "suspected".
	State string `json:"state"`
	Owner string `json:"owner,omitempty"`
	// Release is empty unless the server has answered and runs old software.
	Release string `json:"release,omitempty"`
}

// ClientGroup is the online old clients of one subnet and release.
type ClientGroup struct {
	Subnet      string `json:"subnet"`
	Release     string `json:"release"`
	ClientCount int    `json:"client_count"`
}

// Provider is an online old client or server that provides content.
type Provider struct {
	ID          identity.PeerID `json:"id"`
	Subnet      string          `json:"subnet"`
	Release     string          `json:"release"`
	RecordCount int             `json:"record_count"`
}

// Report has no nil list. Clients and Providers are in descending order of their counts.
type Report struct {
	// ServerCount is all listed and suspected servers. AnsweredCount of them have described their clients.
	ServerCount   int `json:"server_count"`
	AnsweredCount int `json:"answered_count"`
	// RefusedCount have not accepted the authorization, and Refusal is the reason of one.
	RefusedCount int    `json:"refused_count"`
	Refusal      string `json:"refusal,omitempty"`
	// IsTruncated means that some of the smallest groups or providers are missing.
	IsTruncated bool          `json:"truncated"`
	Servers     []Server      `json:"servers"`
	Clients     []ClientGroup `json:"clients"`
	Providers   []Provider    `json:"providers"`
}

// Tally combines the replies of servers.
type Tally struct {
	report Report
	// heartbeatCounts has, for each origin, census.ServerCount for each client whose servers all answer.
	heartbeatCounts map[census.Origin]int
	providers       map[identity.PeerID]census.OldProvider
}

func newTally() *Tally {
	return &Tally{report: Report{Servers: []Server{}}, heartbeatCounts: map[census.Origin]int{}, providers: map[identity.PeerID]census.OldProvider{}}
}

// sanitizeOrigin keeps a faulty server from splitting a subnet, or sending text for a terminal.
func sanitizeOrigin(origin census.Origin) census.Origin {
	return census.Origin{Subnet: census.GetSubnet(origin.Subnet).Addr(), Release: census.Profile{Release: origin.Release}.Sanitize().Release}
}

func (t *Tally) addReply(server identity.Endpoint, reply *wire.OldPeers) {
	t.report.AnsweredCount++
	t.report.IsTruncated = t.report.IsTruncated || reply.Clients.IsTruncated
	for _, group := range reply.Clients.Groups {
		if origin := sanitizeOrigin(group.Origin); len(t.heartbeatCounts) < maxRowCount || t.heartbeatCounts[origin] > 0 {
			t.heartbeatCounts[origin] += int(group.ClientCount)
		} else {
			t.report.IsTruncated = true
		}
	}
	for _, provider := range reply.Clients.Providers {
		t.addProvider(provider)
	}
	if profile := reply.Profile; profile != nil {
		t.addProvider(census.OldProvider{ID: server.ID, Origin: census.Origin{Subnet: server.Address.Addr(), Release: profile.Release}, ProvidedCount: profile.ProvidedCount})
	}
}

// addProvider keeps the highest count, so that one of a provider's servers cannot hide it.
func (t *Tally) addProvider(provider census.OldProvider) {
	provider.Origin, provider.ProvidedCount = sanitizeOrigin(provider.Origin), census.Profile{ProvidedCount: provider.ProvidedCount}.Sanitize().ProvidedCount
	switch known, isKnown := t.providers[provider.ID]; {
	case provider.ProvidedCount <= known.ProvidedCount:
	case !isKnown && len(t.providers) >= maxRowCount:
		t.report.IsTruncated = true
	default:
		t.providers[provider.ID] = provider
	}
}

func formatSubnet(address netip.Addr) string {
	if !address.IsValid() || address.IsUnspecified() {
		return RelayedSubnet
	}
	return census.GetSubnet(address).String()
}

// NewReport sorts up to a million rows, so an event loop must not call it.
func (t *Tally) NewReport() Report {
	report := t.report
	report.Clients, report.Providers = make([]ClientGroup, 0, len(t.heartbeatCounts)), make([]Provider, 0, len(t.providers))
	type group struct {
		origin      census.Origin
		clientCount int
	}
	groups := make([]group, 0, len(t.heartbeatCounts))
	for origin, count := range t.heartbeatCounts {
		// Rounding covers a server that is silent, or that a client has just left.
		groups = append(groups, group{origin, max(1, (count+census.ServerCount/2)/census.ServerCount)})
	}
	slices.SortFunc(groups, func(a, b group) int {
		if a.clientCount != b.clientCount {
			return cmp.Compare(b.clientCount, a.clientCount)
		}
		return a.origin.Compare(b.origin)
	})
	for _, g := range groups {
		report.Clients = append(report.Clients, ClientGroup{formatSubnet(g.origin.Subnet), g.origin.Release, g.clientCount})
	}
	for _, p := range slices.SortedFunc(maps.Values(t.providers), func(a, b census.OldProvider) int {
		return cmp.Or(cmp.Compare(b.ProvidedCount, a.ProvidedCount), a.ID.Compare(b.ID))
	}) {
		report.Providers = append(report.Providers, Provider{p.ID, formatSubnet(p.Origin.Subnet), p.Origin.Release, p.ProvidedCount})
	}
	slices.SortFunc(report.Servers, func(a, b Server) int {
		return cmp.Or(cmp.Compare(a.Owner, b.Owner), a.Address.Compare(b.Address), a.ID.Compare(b.ID))
	})
	return report
}
