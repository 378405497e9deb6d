// Package kubo keeps a peer's catalog equal to the repository of a Kubo node with
// the same identity. Kubo repeats no failed provide call and sends no withdrawal.
package kubo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/identity"
)

// The pause after a pass is pauseFactor times Kubo's work for it, within these bounds.
const (
	pauseFactor = 20
	minPause    = 10 * time.Second
	maxPause    = time.Hour
)

// Peer is a server or a client, as *node.Node implements it.
type Peer interface {
	Endpoint() identity.Endpoint
	HasContentAddress() bool
	ReportProviderAddresses(ctx context.Context, addresses []multiaddr.Multiaddr) error
	ListProvided(ctx context.Context) iter.Seq2[[][]byte, error]
	ProvideStream(ctx context.Context, multihashes iter.Seq2[[]byte, error], timeout time.Duration, onProgress func(announce.Progress)) (announce.Progress, error)
}

// ProvideCalls is the receiver of Kubo's provide calls, as *httpapi.HTTPServer implements it.
type ProvideCalls interface {
	// WithdrawProvided withdraws multihashes, so that no replay of an earlier call restores them.
	WithdrawProvided(ctx context.Context, multihashes [][]byte) (int, error)
	// GetProvideCallTimestamp changes with each call that reports addresses.
	GetProvideCallTimestamp() int64
}

// Connector follows one Kubo node. It saves nothing, so any pass may be interrupted or repeated.
type Connector struct {
	peer    Peer
	rpc     rpcClient
	logger  *slog.Logger
	warning atomic.Value
	calls   ProvideCalls
	// addresses is Kubo's, and callTimestamp that of the last provide call before they changed.
	addresses     []multiaddr.Multiaddr
	callTimestamp int64
	// missingHashes has the hashes, by seed, of the blocks that the last pass has found Kubo to lack.
	missingHashes []uint64
	seed          maphash.Seed
}

// NewConnector returns a connector for the RPC API at baseURL, which may have a user and a password.
func NewConnector(peer Peer, baseURL *url.URL, logger *slog.Logger) *Connector {
	transport := &http.Transport{HTTP2: &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout}}
	client := http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return &Connector{peer: peer, rpc: rpcClient{baseURL: baseURL, client: client}, logger: logger, seed: maphash.MakeSeed()}
}

// GetWarning returns why the latest pass failed, or "". It is safe for concurrent use.
func (c *Connector) GetWarning() string {
	warning, _ := c.warning.Load().(string)
	return warning
}

// Run makes passes until ctx ends.
func (c *Connector) Run(ctx context.Context, calls ProvideCalls) {
	c.calls = calls
	defer c.rpc.client.CloseIdleConnections()
	for {
		c.rpc.waitDuration = 0
		pause, warning := minPause, ""
		err := c.runPass(ctx)
		if !errors.Is(err, errStalled) {
			pause = min(max(pauseFactor*c.rpc.waitDuration, minPause), maxPause)
		}
		if err != nil {
			warning = fmt.Sprintf("cannot follow Kubo at %s: %s", c.rpc.baseURL.Host, err)
		}
		c.warning.Store(warning)
		for endTime := time.Now().Add(pause); time.Now().Before(endTime); {
			select {
			case <-ctx.Done():
				return
			case <-time.After(min(time.Until(endTime), minPause)):
				_, _ = c.followIdentity(ctx) // new addresses wait for no pass, which reports a lasting error
			}
		}
	}
}

// catalogSnapshot has 9 bytes for each provided id.
type catalogSnapshot struct {
	seed maphash.Seed
	// hashes is sorted, and isListed says which of them Kubo has listed.
	hashes   []uint64
	isListed []bool
}

func (s *catalogSnapshot) findIndex(multihash []byte) (index int, exists bool) {
	return slices.BinarySearch(s.hashes, maphash.Bytes(s.seed, multihash))
}

func (c *Connector) takeSnapshot(ctx context.Context) (*catalogSnapshot, error) {
	snapshot := &catalogSnapshot{seed: maphash.MakeSeed()}
	for part, err := range c.peer.ListProvided(ctx) {
		if err != nil {
			return nil, err
		}
		for _, multihash := range part {
			snapshot.hashes = append(snapshot.hashes, maphash.Bytes(snapshot.seed, multihash))
		}
	}
	slices.Sort(snapshot.hashes)
	snapshot.isListed = make([]bool, len(snapshot.hashes))
	return snapshot, nil
}

// runPass announces what the catalog lacks, and withdraws what Kubo lacks.
func (c *Connector) runPass(ctx context.Context) error {
	settings, err := c.followIdentity(ctx)
	if err != nil {
		return err
	}
	isEveryBlock, listings, err := c.rpc.selectListings(settings)
	if err != nil {
		return err
	}
	// The snapshot precedes the listing, so a block that is added meanwhile is in both or not in the snapshot.
	snapshot, err := c.takeSnapshot(ctx)
	if err != nil {
		return err
	}
	isAnnouncing := isEveryBlock || len(listings) > 0
	// listErr prevents withdrawals. strategyErr does not, because those listings only select what to announce.
	var listErr, strategyErr error
	progress, err := c.peer.ProvideStream(ctx, func(yield func([]byte, error) bool) {
		isStopped := false
		announceIfMissing := func(multihash []byte) error {
			if _, exists := snapshot.findIndex(multihash); !exists && !isStopped {
				isStopped = !yield(multihash, nil)
			}
			if isStopped {
				return context.Canceled
			}
			return nil
		}
		markListed := func(isAnnounced bool) func([]byte) error {
			return func(multihash []byte) error {
				if index, exists := snapshot.findIndex(multihash); exists {
					snapshot.isListed[index] = true
				} else if isAnnounced {
					return announceIfMissing(multihash)
				}
				return nil
			}
		}
		if listErr = c.rpc.newListing("refs/local", nil)(ctx, markListed(isEveryBlock)); listErr != nil && !isReported(listErr) {
			return
		}
		if strategyErr = runListings(ctx, c.skipMissingBlocks(ctx, announceIfMissing), listings...); isAnnouncing {
			_ = announceIfMissing(c.peer.Endpoint().ID.Multihash()) // the address record; ProvideStream returns the error
		}
		listErr = cmp.Or(listErr, c.rpc.listTopics(ctx, markListed(isAnnouncing)))
	}, 0, nil)
	withdrawnCount := 0
	if err == nil {
		if err = listErr; err == nil {
			withdrawnCount, err = c.withdrawMissing(ctx, snapshot)
		}
		err = cmp.Or(err, strategyErr)
	}
	if progress.AcceptedCount+withdrawnCount > 0 {
		c.logger.Info("followed Kubo's repository", "announced_count", progress.AcceptedCount, "withdrawn_count", withdrawnCount)
	}
	return err
}
