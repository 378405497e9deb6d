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
	ReplaceProvided(ctx context.Context, multihashes iter.Seq2[[]byte, error], timeout time.Duration, onProgress func(announce.Progress), options *node.ReplaceOptions) (announce.Progress, int, error)
	ListProvided(ctx context.Context) iter.Seq2[[][]byte, error]
	Withdraw(ctx context.Context, multihashes [][]byte) (int, error)
	WithdrawAtExpiry(ctx context.Context, multihashes [][]byte) (int, error)
}

// GroupWithdrawal is the end of withdrawing ids from a group.
type GroupWithdrawal struct {
	Withdrawn int `json:"withdrawn"`
	// Kept is the ids that stay provided. Ungrouped is those of them that no group has, but that were also provided without one.
	Kept      int `json:"kept"`
	Ungrouped int `json:"ungrouped,omitempty"`
}

func (a *api) getGroupRoutes() []route {
	return []route{
		{"GET " + groupPath, accessAdmin, a.requirePeer(http.HandlerFunc(a.listProvided))},
		{"POST " + groupPath, accessAdmin, a.requirePeer(a.limitLists(a.provideList))},
		{"PUT " + groupPath, accessAdmin, a.requirePeer(a.limitLists(a.provideList))},
		{"DELETE " + groupPath, accessAdmin, a.requirePeer(jsonHandler(a.withdrawGroup))},
		{"POST " + groupWithdrawPath, accessAdmin, a.requirePeer(jsonHandler(a.withdrawFromGroup))},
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
	if r.URL.Path == groupPath {
		return a.getGroup(r)
	}
	return a.peer, nil
}

// selectGroupWithdrawal is selectWithdrawal for the group of r. withdraw adds its counts to response.
func (a *api) selectGroupWithdrawal(r *http.Request, response *GroupWithdrawal) (group node.Group, withdraw func(context.Context, [][]byte) (int, error), err error) {
	if group, err = a.getGroup(r); err != nil {
		return group, nil, err
	}
	withdrawUncounted, err := a.selectWithdrawal(r, group)
	return group, func(ctx context.Context, multihashes [][]byte) (int, error) {
		withdrawnCount, err := withdrawUncounted(ctx, multihashes)
		if response.Withdrawn += withdrawnCount; err != nil {
			return withdrawnCount, err
		}
		keptCount, ungroupedCount, err := group.CountKept(ctx, multihashes)
		response.Kept, response.Ungrouped = response.Kept+keptCount, response.Ungrouped+ungroupedCount
		return withdrawnCount, err
	}, err
}

func (a *api) withdrawGroup(r *http.Request) (any, error) {
	response := &GroupWithdrawal{}
	group, withdraw, err := a.selectGroupWithdrawal(r, response)
	if err != nil {
		return nil, err
	}
	if _, err := decodeBody[struct{}](r); err != nil {
		return nil, newError(http.StatusBadRequest, "DELETE withdraws the whole group, and takes no body; POST some of its ids to %s", groupWithdrawPath)
	}
	_, err = group.WithdrawAll(r.Context(), withdraw)
	return response, err
}

func (a *api) withdrawFromGroup(r *http.Request) (any, error) {
	response := &GroupWithdrawal{}
	_, withdraw, err := a.selectGroupWithdrawal(r, response)
	if err != nil {
		return nil, err
	}
	_, multihashes, err := decodeCIDs(r)
	if err == nil {
		_, err = withdraw(r.Context(), multihashes)
	}
	return response, err
}

// listGroups writes the size and the name of one group per line.
func (a *api) listGroups(w http.ResponseWriter, r *http.Request) {
	writeListing(a, w, r, a.peer.ListGroups(r.Context()), func(group store.GroupSize) listingLine { return listingLine{Name: group.Name, IDCount: group.Count} })
}

// InGroup returns a client whose lists, listings and withdrawals apply to the group name.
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

// WithdrawFromGroup is WithdrawGroup for at most MaxCIDCount CIDs.
func (c *Client) WithdrawFromGroup(ctx context.Context, cids []string, isAtExpiry bool) (GroupWithdrawal, error) {
	return call[GroupWithdrawal](ctx, c, c.selectPath(groupWithdrawPath, groupWithdrawPath, fmt.Sprintf("?at_expiry=%t", isAtExpiry)), cidsRequest{cids})
}

// ListGroups writes the size and the name of each group to output, one per line.
func (c *Client) ListGroups(ctx context.Context, output io.Writer) error {
	return c.downloadListing(ctx, groupsPath, output)
}
