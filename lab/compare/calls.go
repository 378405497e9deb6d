package compare

import (
	"errors"
	"fmt"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/world"
)

// callNode runs call on the node, and reports whether the node ran until the call ended.
func callNode[T any](getNode nodeFuture, call func(*fleet.Node) (T, error)) (result T, isComplete bool, err error) {
	node, err := getNode()
	if err != nil || node == nil {
		return result, false, err
	}
	if result, err = call(node); errors.Is(err, world.ErrStopped) {
		return result, false, nil
	}
	return result, err == nil, err
}

// announce repeats the announce of one content id that event starts.
func (r *replay) announce(getNode nodeFuture, event history.Event) error {
	start := event.AnnounceStart
	r.recorder.Record(event)
	results, isComplete, err := callNode(getNode, func(node *fleet.Node) ([]announce.Result, error) {
		return node.Provide([]world.Content{world.Content(start.Contents[0])}, r.recording.Scenario.Records[0].Timeout.Get())
	})
	if err != nil {
		return fmt.Errorf("announce from peer %d: %w", start.Provider, err)
	}
	result := history.AnnounceResult{Contents: start.Contents, Outcome: history.Aborted}
	if isComplete {
		result.Outcome = map[bool]history.Outcome{true: history.Stored, false: history.Unconfirmed}[results[0].IsStored]
	}
	r.recorder.Record(history.Event{Time: r.getTime(), AnnounceEnd: &history.AnnounceEnd{Provider: start.Provider, Call: start.Call, Results: []history.AnnounceResult{result}}})
	return nil
}

// find repeats a lookup.
func (r *replay) find(getNode nodeFuture, recorded *history.Lookup) error {
	load := r.recording.Scenario.Lookups[0]
	result, isComplete, err := callNode(getNode, func(node *fleet.Node) (world.FindResult, error) {
		return node.Find(world.Content(recorded.Content), world.FindOptions{Timeout: load.Timeout.Get(), Limit: load.Limit})
	})
	if err != nil {
		return fmt.Errorf("find from peer %d: %w", recorded.Reader, err)
	}
	lookup := &history.Lookup{Scheduled: recorded.Scheduled, Reader: recorded.Reader, Version: recorded.Version, Content: recorded.Content, Outcome: history.Aborted}
	end := r.getTime()
	if isComplete {
		lookup.Outcome, end = history.Outcome(result.Outcome), result.EndTime.Sub(r.origin)
	}
	for _, provider := range result.Providers {
		peer, isKnown := r.peers[provider.ID]
		if !isKnown {
			peer = history.UnknownPeer
		}
		lookup.Providers, lookup.FirstProvider = append(lookup.Providers, history.ProviderRecord{Provider: peer}), result.FirstProviderTime.Sub(r.origin)
	}
	r.recorder.Record(history.Event{Time: end, Lookup: lookup})
	return nil
}
