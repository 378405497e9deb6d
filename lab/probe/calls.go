package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/lab/driver"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/world"
)

// responseAllowance is how long after a call's timeout a peer may take to respond.
const responseAllowance = 5 * time.Second

// computeCID depends on the origin, so that runs on one network share no content.
func (s *session) computeCID(content history.Content) string {
	return driver.ComputeCID(fmt.Appendf(nil, "%s %d", s.getRunName(), content))
}

// isDisconnected reports whether err means that the peer's process is not running.
func isDisconnected(err error) bool {
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF)
}

// announceContent announces content through provider and records the call.
func (s *session) announceContent(ctx context.Context, provider *peer, content history.Content, shouldWithdraw bool) {
	ctx, cancel := context.WithTimeout(ctx, s.timeout+responseAllowance)
	defer cancel()
	contents, cids := []history.Content{content}, []string{s.computeCID(content)}
	s.recordEvent(s.getTime(), history.Event{AnnounceStart: &history.AnnounceStart{Provider: provider.number, Call: uint64(content), Contents: contents}})
	response, err := provider.client.Provide(ctx, cids, s.timeout)
	result := history.AnnounceResult{Contents: contents, Outcome: history.Unconfirmed}
	if isDisconnected(err) {
		result.Outcome = history.Aborted
	}
	for _, reported := range response.Results {
		result.HoldersV1, result.HoldersV2 = reported.HolderCounts[1], reported.HolderCounts[2]
		if reported.IsStored {
			result.Outcome, result.Expiry = history.Stored, reported.ExpiresAt.Sub(s.origin)
		}
	}
	s.recordEvent(s.getTime(), history.Event{AnnounceEnd: &history.AnnounceEnd{Provider: provider.number, Call: uint64(content), Results: []history.AnnounceResult{result}}})
	if shouldWithdraw && result.Outcome == history.Stored {
		if _, err := provider.client.WithdrawAtExpiry(ctx, cids); err == nil {
			s.recordEvent(s.getTime(), history.Event{Withdrawal: &history.Withdrawal{Provider: provider.number, Contents: contents}})
		}
	}
}

// findContent looks content up through reader, and records and returns the call.
func (s *session) findContent(ctx context.Context, reader *peer, content history.Content, scheduled history.Time) *history.Lookup {
	ctx, cancel := context.WithTimeout(ctx, s.timeout+responseAllowance)
	defer cancel()
	// An upgrade can precede any call, and the answer does not name the version.
	status, err := reader.client.GetStatus(ctx)
	var response httpapi.FindResponse
	if err == nil {
		response, err = reader.client.Find(ctx, s.computeCID(content), s.timeout)
	}
	lookup := &history.Lookup{Scheduled: scheduled, Reader: reader.number, Version: max(history.V1, history.Version(status.Version)), Content: content}
	switch {
	case isDisconnected(err):
		lookup.Outcome = history.Aborted
	case err != nil:
		lookup.Outcome = history.Unavailable
	default:
		lookup.Outcome, lookup.IsPartial = history.Outcome(response.Outcome), response.IsPartial
	}
	if lookup.Outcome == history.Unavailable {
		lookup.Positions = world.ListPositions(cid.MustParse(s.computeCID(content)).Hash())
	}
	for _, provider := range response.Providers {
		// IndexFunc returns -1, which is history.UnknownPeer, for an unlisted id.
		number := history.Peer(slices.IndexFunc(s.peers, func(p *peer) bool { return p.PeerID == provider.ID }))
		lookup.Providers = append(lookup.Providers, history.ProviderRecord{Provider: number, Expiry: provider.ExpiresAt.Sub(s.origin), Addresses: provider.Addresses})
	}
	s.recordEvent(s.getTime(), history.Event{Lookup: lookup})
	return lookup
}
