package httpapi

import (
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/store"
)

// A group has paths of its own, which an earlier release refuses. It would ignore a
// parameter of the other paths, and replace the whole catalog.
const (
	groupPath         = "/api/v1/group"
	groupWithdrawPath = groupPath + "/withdraw"
	groupsPath        = "/api/v1/groups"
)

// providedSet is a whole catalog, or a node.Group.
type providedSet interface {
	ProvideStream(ctx context.Context, multihashes iter.Seq2[[]byte, error], timeout time.Duration, onProgress func(announce.Progress)) (announce.Progress, error)
	ReplaceProvided(ctx context.Context, multihashes iter.Seq2[[]byte, error], timeout time.Duration, onProgress func(announce.Progress), onWithdraw func([][]byte)) (announce.Progress, int, error)
	ListProvided(ctx context.Context) iter.Seq2[[][]byte, error]
	Withdraw(ctx context.Context, multihashes [][]byte) (int, error)
	WithdrawAtExpiry(ctx context.Context, multihashes [][]byte) (int, error)
}

// GroupWithdrawal is the end of withdrawing a whole group.
type GroupWithdrawal struct {
	Withdrawn int `json:"withdrawn"`
	// Kept is the ids that stay provided, because other groups have them.
	Kept int `json:"kept"`
}

func (a *api) getGroupRoutes() []route {
	return []route{
		{"GET " + groupPath, accessAdmin, a.requirePeer(http.HandlerFunc(a.listProvided))},
		{"POST " + groupPath, accessAdmin, a.requirePeer(http.HandlerFunc(a.provideList))},
		{"PUT " + groupPath, accessAdmin, a.requirePeer(http.HandlerFunc(a.provideList))},
		{"DELETE " + groupPath, accessAdmin, a.requirePeer(jsonHandler(a.withdrawGroup))},
		{"POST " + groupWithdrawPath, accessAdmin, a.requirePeer(jsonHandler(a.withdraw))},
		{"GET " + groupsPath, accessAdmin, a.requirePeer(http.HandlerFunc(a.listGroups))},
	}
}

func (a *api) getGroup(r *http.Request) (node.Group, error) {
	group, err := a.peer.GetGroup(r.URL.Query().Get("name"))
	if err != nil {
		return group, newError(http.StatusBadRequest, "%v", err)
	}
	return group, nil
}

// getProvidedSet returns what the path of r applies to.
func (a *api) getProvidedSet(r *http.Request) (providedSet, error) {
	if r.URL.Path == groupPath || r.URL.Path == groupWithdrawPath {
		return a.getGroup(r)
	}
	return a.peer, nil
}

func (a *api) withdrawGroup(r *http.Request) (any, error) {
	group, err := a.getGroup(r)
	if err != nil {
		return nil, err
	}
	if _, err := decodeBody[struct{}](r); err != nil {
		return nil, newError(http.StatusBadRequest, "DELETE withdraws the whole group, and takes no body; POST some of its ids to %s", groupWithdrawPath)
	}
	withdraw, err := a.selectWithdrawal(r, group)
	if err != nil {
		return nil, err
	}
	var response GroupWithdrawal
	response.Withdrawn, response.Kept, err = group.WithdrawAll(r.Context(), withdraw)
	return response, err
}

// listGroups writes the size and the name of one group per line.
func (a *api) listGroups(w http.ResponseWriter, r *http.Request) {
	writeLines(w, a.peer.ListGroups(r.Context()), func(group store.GroupSize) string { return fmt.Sprintf("%d %s", group.Count, group.Name) })
}

// InGroup returns a client whose ProvideList, ReplaceProvided, ListProvided, Withdraw and WithdrawAtExpiry apply to the group name.
func (c *Client) InGroup(name string) *Client {
	grouped := *c
	grouped.groupQuery = "?name=" + url.QueryEscape(name)
	return &grouped
}

// selectPath returns path, or groupedPath for a client of InGroup, with query. That is "" or starts with "?".
func (c *Client) selectPath(path, groupedPath, query string) string {
	if c.groupQuery == "" {
		return path + query
	}
	return groupedPath + c.groupQuery + strings.Replace(query, "?", "&", 1)
}

// WithdrawGroup empties the group of a client of InGroup, and withdraws the ids that no other group has.
func (c *Client) WithdrawGroup(ctx context.Context, isAtExpiry bool) (GroupWithdrawal, error) {
	return callWithMethod[GroupWithdrawal](ctx, c, http.MethodDelete, c.selectPath(groupPath, groupPath, fmt.Sprintf("?at_expiry=%t", isAtExpiry)), struct{}{})
}

// ListGroups writes the size and the name of each group to output, one per line.
func (c *Client) ListGroups(ctx context.Context, output io.Writer) error {
	return c.download(ctx, groupsPath, output)
}
