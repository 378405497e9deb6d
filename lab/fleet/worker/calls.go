package worker

import (
	"context"
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/coordinator"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/lab/world"
)

// callPeer stores the result of operation on a running server or client.
func callPeer[T any](s *Service, run Run, result *T, operation func(context.Context, *node.Node) (T, error)) error {
	return s.runOnInstance(run, func(i *instance) (err error) {
		if i.peer == nil {
			return fmt.Errorf("node %d is a coordinator, expected a server or a client", run.Node)
		}
		*result, err = operation(i.context, i.peer)
		return err
	})
}

// Find runs node.Node.Find.
func (s *Service) Find(request Request[Find], result *world.FindResult) error {
	find := request.Argument
	return callPeer(s, request.Run, result, func(ctx context.Context, n *node.Node) (result world.FindResult, err error) {
		options := lookup.Options{Timeout: find.Options.Timeout, Limit: find.Options.Limit, OnProvider: func(provider lookup.Provider) {
			result.AddStreamed(provider, time.Now())
		}}
		result.Result, err = n.Find(ctx, world.NewMultihash(find.Content), options)
		result.EndTime = time.Now()
		return result, err
	})
}

// FindClosest runs node.Node.FindClosest.
func (s *Service) FindClosest(request Request[Walk], result *routing.WalkResult) error {
	return callPeer(s, request.Run, result, func(ctx context.Context, n *node.Node) (routing.WalkResult, error) {
		return n.FindClosest(ctx, request.Argument.Keyspace, request.Argument.Target)
	})
}

// Provide runs node.Node.Provide.
func (s *Service) Provide(request Request[Provide], results *[]announce.Result) error {
	return callPeer(s, request.Run, results, func(ctx context.Context, n *node.Node) ([]announce.Result, error) {
		return n.Provide(ctx, world.NewMultihashes(request.Argument.Contents), request.Argument.Timeout)
	})
}

// Withdraw runs node.Node.Withdraw.
func (s *Service) Withdraw(request Request[[]world.Content], withdrawnCount *int) error {
	return callPeer(s, request.Run, withdrawnCount, func(ctx context.Context, n *node.Node) (int, error) {
		return n.Withdraw(ctx, world.NewMultihashes(request.Argument))
	})
}

// WithdrawAtExpiry runs node.Node.WithdrawAtExpiry.
func (s *Service) WithdrawAtExpiry(request Request[[]world.Content], withdrawnCount *int) error {
	return callPeer(s, request.Run, withdrawnCount, func(ctx context.Context, n *node.Node) (int, error) {
		return n.WithdrawAtExpiry(ctx, world.NewMultihashes(request.Argument))
	})
}

// GetStatus runs node.Node.GetStatus.
func (s *Service) GetStatus(request Request[None], status *peer.Status) error {
	return callPeer(s, request.Run, status, func(ctx context.Context, n *node.Node) (peer.Status, error) { return n.GetStatus(ctx) })
}

// GetCoordinatorStatus runs node.Coordinator.GetStatus.
func (s *Service) GetCoordinatorStatus(request Request[None], status *coordinator.Status) error {
	return s.runOnInstance(request.Run, func(i *instance) (err error) {
		if i.coordinator == nil {
			return fmt.Errorf("node %d is not a coordinator", request.Run.Node)
		}
		*status, err = i.coordinator.GetStatus(i.context)
		return err
	})
}

// AddContents runs faulty.Injector.AddContent for each content.
func (s *Service) AddContents(request Request[[]world.Content], _ *None) error {
	return s.runOnInstance(request.Run, func(i *instance) error {
		for _, multihash := range world.NewMultihashes(request.Argument) {
			i.injector.AddContent(multihash)
		}
		return nil
	})
}

// GetFalseReplyCount runs faulty.Injector.GetFalseReplyCount.
func (s *Service) GetFalseReplyCount(request Request[None], count *int) error {
	return s.runOnInstance(request.Run, func(i *instance) error {
		*count = i.injector.GetFalseReplyCount()
		return nil
	})
}
