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

// replayAnnounce repeats the announce of one content id that event starts.
func (r *replay) replayAnnounce(getNode nodeFuture, event history.Event) error {
	start := event.AnnounceStart
	r.recorder.Record(event)
	results, isComplete, err := callNode(getNode, func(node *fleet.Node) ([]announce.Result, error) {
		return node.Provide([]world.Content{world.Content(start.Contents[0])}, r.scenario.Records[0].Timeout.Get())
	})
	if err != nil {
		return fmt.Errorf("announce from peer %d: %w", start.Provider, err)
	}
	result := history.AnnounceResult{Contents: start.Contents, Outcome: history.Aborted}
	if isComplete {
		result.Outcome = map[bool]history.Outcome{true: history.Stored, false: history.Unconfirmed}[results[0].IsStored]
	}
	r.recorder.Record(history.Event{Time: r.clock.GetTime(), AnnounceEnd: &history.AnnounceEnd{Provider: start.Provider, Call: start.Call, Results: []history.AnnounceResult{result}}})
	return nil
}

func (r *replay) replayLookup(getNode nodeFuture, recorded *history.Lookup) error {
	load := r.scenario.Lookups[0]
	lookup := history.Lookup{Scheduled: recorded.Scheduled, Reader: recorded.Reader, Version: recorded.Version, Content: recorded.Content, Outcome: history.Aborted}
	event, isComplete, err := callNode(getNode, func(node *fleet.Node) (history.Event, error) {
		return r.find(node, lookup, world.FindOptions{Timeout: load.Timeout.Get(), Limit: load.Limit})
	})
	if err != nil {
		return fmt.Errorf("find from peer %d: %w", recorded.Reader, err)
	}
	if !isComplete {
		event = history.Event{Time: r.clock.GetTime(), Lookup: &lookup}
	}
	r.recorder.Record(event)
	return nil
}
