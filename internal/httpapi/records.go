package httpapi

import (
	"context"
	"fmt"
	"net/http"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/contentid"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
)

// lookUp runs the lookup that the path and query of r describe.
func (a *api) lookUp(r *http.Request, options lookup.Options) (lookup.Result, error) {
	id, err := contentid.Parse(r.PathValue("cid"))
	if err != nil {
		return lookup.Result{}, err
	}
	if options.Timeout, err = parseTimeout(r, lookup.DefaultTimeout); err != nil {
		return lookup.Result{}, err
	}
	return a.peer.Find(r.Context(), id.Hash(), options)
}

func (a *api) find(r *http.Request) (any, error) {
	result, err := a.lookUp(r, lookup.Options{IsTraced: r.URL.Query().Get("trace") == "true"})
	if err != nil {
		return nil, err
	}
	return newFindResponse(r.PathValue("cid"), result), nil
}

func newFindResponse(id string, result lookup.Result) FindResponse {
	response := FindResponse{CID: id, Outcome: result.Outcome, Providers: []Provider{}, IsPartial: result.IsPartial, Reason: result.Reason, Trace: result.Trace}
	for _, provider := range result.Providers {
		response.Providers = append(response.Providers, Provider{ID: provider.ID, Addresses: formatAddresses(provider), ExpiresAt: provider.Expiry.UTC()})
	}
	return response
}

// formatAddresses relies on Peer.Find to return only valid multiaddrs.
func formatAddresses(provider lookup.Provider) []string {
	texts := make([]string, len(provider.Addresses))
	for i, encoded := range provider.Addresses {
		texts[i] = multiaddr.Cast(encoded).String()
	}
	return texts
}

// decodeCIDs returns the CIDs in the body of r and their multihashes.
func decodeCIDs(r *http.Request) (cids []string, multihashes [][]byte, err error) {
	request, err := decodeBody[cidsRequest](r)
	if err != nil {
		return nil, nil, err
	}
	if request.CIDs == nil {
		return nil, nil, newError(http.StatusBadRequest, `the request body must have the form {"cids": [...]}`)
	}
	if len(request.CIDs) > MaxCIDCount {
		return nil, nil, newError(http.StatusRequestEntityTooLarge, "cids has %d entries, expected at most %d", len(request.CIDs), MaxCIDCount)
	}
	multihashes = make([][]byte, len(request.CIDs))
	for i, text := range request.CIDs {
		id, err := contentid.Parse(text)
		if err != nil {
			return nil, nil, fmt.Errorf("cids[%d]: %w", i, err)
		}
		multihashes[i] = id.Hash()
	}
	return request.CIDs, multihashes, nil
}

func (a *api) provide(r *http.Request) (any, error) {
	timeout, err := parseTimeout(r, announce.DefaultTimeout)
	if err != nil {
		return nil, err
	}
	cids, multihashes, err := decodeCIDs(r)
	if err != nil {
		return nil, err
	}
	results, err := a.peer.Provide(r.Context(), multihashes, timeout)
	if err != nil {
		return nil, err
	}
	response := ProvideResponse{Results: make([]ProvideResult, len(results)), Warning: a.getAddressWarning()}
	for i, result := range results {
		if result.IsStored {
			response.Stored++
		} else {
			response.Unconfirmed++
		}
		response.Results[i] = ProvideResult{CID: cids[i], IsStored: result.IsStored, HolderCounts: newHolderCounts(result), ExpiresAt: result.Expiry.UTC()}
	}
	return response, nil
}

func newHolderCounts(result announce.Result) map[keyspace.Version]int {
	counts := map[keyspace.Version]int{}
	for version, count := range result.HolderCounts {
		if count > 0 {
			counts[keyspace.Version(version)] = count
		}
	}
	return counts
}

// selectWithdrawal returns the method of target that the query of r asks for.
func (a *api) selectWithdrawal(r *http.Request, target providedSet) (func(context.Context, [][]byte) (int, error), error) {
	isAtExpiry, err := parseBoolean(r, "at_expiry", false)
	if err != nil {
		return nil, err
	}
	withdraw := target.Withdraw
	if isAtExpiry {
		withdraw = target.WithdrawAtExpiry
	}
	return a.provideOrder.wrapWithdrawal(withdraw), nil
}

func (a *api) withdraw(r *http.Request) (any, error) {
	withdraw, err := a.selectWithdrawal(r, a.peer)
	if err != nil {
		return nil, err
	}
	_, multihashes, err := decodeCIDs(r)
	if err != nil {
		return nil, err
	}
	withdrawnCount, err := withdraw(r.Context(), multihashes)
	return withdrawResponse{Withdrawn: withdrawnCount}, err
}
