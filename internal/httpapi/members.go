package httpapi

import (
	"context"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/survey"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	serversPath      = "/api/v1/network/servers"
	coordinatorsPath = "/api/v1/network/coordinators"
	// SurveyPath is served by the status page.
	SurveyPath = "/api/v1/survey"
)

// ServerStates has the name of each wire.ServerState.
var ServerStates = []string{"active", "silent", "suspected", "lost"}

// Server is a present or recently lost server.
type Server struct {
	ID      identity.PeerID  `json:"id"`
	Address netip.AddrPort   `json:"address"`
	State   string           `json:"state"`
	Version keyspace.Version `json:"version"`
	// AgeSeconds is wire.ServerStatus.Age.
	AgeSeconds float64 `json:"age_seconds"`
	// Owner is that of its certificate, or empty without one.
	Owner string `json:"owner,omitempty"`
}

// ServerList is wire.Servers. Servers is never nil.
type ServerList struct {
	Counts          map[string]int `json:"counts"`
	UnreplacedCount int            `json:"unreplaced_count"`
	Servers         []Server       `json:"servers"`
	HasMore         bool           `json:"has_more,omitempty"`
}

// CoordinatorList has the coordinators in the order of the network file.
type CoordinatorList struct {
	Coordinators []membership.CoordinatorHealth `json:"coordinators"`
}

// ServerFilter selects servers. The zero value selects all.
type ServerFilter struct {
	States []string
	IsOld  bool
	Prefix keyspace.Prefix
}

func parseServerQuery(query url.Values) (request *wire.GetServers, err error) {
	request = &wire.GetServers{Limit: wire.MaxServerCount}
	for _, name := range query["state"] {
		state := slices.Index(ServerStates, name)
		if state < 0 {
			return nil, newError(http.StatusBadRequest, "state is %q, expected one of %s", name, strings.Join(ServerStates, ", "))
		}
		request.States |= 1 << state
	}
	if request.States == 0 {
		request.States = 1<<wire.ServerStateCount - 1
	}
	for _, key := range []string{"old", "prefix", "after", "limit"} {
		switch text := query.Get(key); {
		case text == "":
		case key == "old":
			request.IsOld, err = strconv.ParseBool(text)
		case key == "prefix":
			request.Prefix, err = keyspace.ParsePrefix(text)
		case key == "after":
			var id identity.PeerID
			id, err = identity.ParsePeerID(text)
			request.After = id.Position()
		default:
			var limit uint64
			limit, err = strconv.ParseUint(text, 10, 31)
			request.Limit = int(limit)
		}
		if err != nil {
			return nil, newError(http.StatusBadRequest, "invalid %s: %v", key, err)
		}
	}
	return request, nil
}

func (a *api) listServers(r *http.Request) (any, error) {
	request, err := parseServerQuery(r.URL.Query())
	if err != nil {
		return nil, err
	}
	reply, err := a.process.ListServers(r.Context(), request)
	if err != nil {
		return nil, err
	}
	list := ServerList{Counts: map[string]int{}, UnreplacedCount: reply.UnreplacedCount, Servers: []Server{}, HasMore: reply.HasMore}
	for state, count := range reply.Counts {
		list.Counts[ServerStates[state]] = count
	}
	for _, s := range reply.List {
		if s.State < wire.ServerStateCount {
			list.Servers = append(list.Servers, Server{s.Endpoint.ID, s.Endpoint.Address, ServerStates[s.State], s.Software, s.Age.Seconds(), s.Owner})
		}
	}
	return list, nil
}

func (a *api) listCoordinators(r *http.Request) (any, error) {
	health, err := a.process.ProbeCoordinators(r.Context())
	return CoordinatorList{health}, err
}

// ListServers returns every server that filter selects, in as many requests as that takes.
func (c *Client) ListServers(ctx context.Context, filter ServerFilter) (ServerList, error) {
	query := url.Values{"state": filter.States, "old": {strconv.FormatBool(filter.IsOld)}, "prefix": {filter.Prefix.String()}}
	for servers := []Server{}; ; query.Set("after", servers[len(servers)-1].ID.String()) {
		list, err := call[ServerList](ctx, c, serversPath+"?"+query.Encode(), nil)
		if servers = append(servers, list.Servers...); err != nil || !list.HasMore || len(list.Servers) == 0 {
			list.Servers = servers
			return list, err
		}
	}
}

// ListCoordinators returns the health of each coordinator, also if there is no leader.
func (c *Client) ListCoordinators(ctx context.Context) (CoordinatorList, error) {
	return call[CoordinatorList](ctx, c, coordinatorsPath, nil)
}

// GetSurvey samples the health of the keyspaces.
func (c *Client) GetSurvey(ctx context.Context) (survey.Result, error) {
	return call[survey.Result](ctx, c, SurveyPath, nil)
}
