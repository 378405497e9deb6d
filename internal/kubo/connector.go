// Package kubo keeps a peer's catalog equal to the repository of a Kubo node with
// the same identity. Kubo repeats no failed provide call and sends no withdrawal.
package kubo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"
	"log/slog"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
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

// cidPattern matches what may be a CID in Kubo's error messages, which are logged.
var cidPattern = regexp.MustCompile(`\b(Qm|b|k|z)[a-zA-Z0-9]{30,}`)

// Peer is a server or a client, as *node.Node implements it.
type Peer interface {
	Endpoint() identity.Endpoint
	HasContentAddress() bool
	ReportProviderAddresses(ctx context.Context, addresses []multiaddr.Multiaddr) error
	ListProvided(ctx context.Context) iter.Seq2[[][]byte, error]
	ProvideStream(ctx context.Context, multihashes iter.Seq2[[]byte, error], timeout time.Duration, onProgress func(announce.Progress)) (announce.Progress, error)
	Withdraw(ctx context.Context, multihashes [][]byte) (int, error)
}

// Connector follows one Kubo node. It saves nothing, so any pass may be interrupted or repeated.
type Connector struct {
	peer    Peer
	rpc     rpcClient
	logger  *slog.Logger
	warning atomic.Value
}

// NewConnector returns a connector for the RPC API at baseURL, which may have a user and a password.
func NewConnector(peer Peer, baseURL *url.URL, logger *slog.Logger) *Connector {
	client := http.Client{Transport: &http.Transport{}, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return &Connector{peer: peer, rpc: rpcClient{baseURL: baseURL, client: client}, logger: logger}
}

// GetWarning returns why the latest pass failed, or "". It is safe for concurrent use.
func (c *Connector) GetWarning() string {
	warning, _ := c.warning.Load().(string)
	return warning
}

// Run makes passes until ctx ends.
func (c *Connector) Run(ctx context.Context) {
	defer c.rpc.client.CloseIdleConnections()
	for {
		c.rpc.waitDuration = 0
		pause, warning := minPause, ""
		err := c.runPass(ctx)
		if !errors.Is(err, errStalled) {
			pause = min(max(pauseFactor*c.rpc.waitDuration, minPause), maxPause)
		}
		if err != nil {
			warning = fmt.Sprintf("cannot follow Kubo at %s: %s", c.rpc.baseURL.Host, cidPattern.ReplaceAllString(err.Error(), "CID"))
		}
		c.warning.Store(warning)
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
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
	if err := c.checkIdentity(ctx); err != nil {
		return err
	}
	isEveryBlock, listings, err := c.rpc.selectListings(ctx)
	if err != nil {
		return err
	}
	// The snapshot precedes the listing, so a block that is added meanwhile is in both or not in the snapshot.
	snapshot, err := c.takeSnapshot(ctx)
	if err != nil {
		return err
	}
	var listErr error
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
		listErr = c.rpc.newListing("refs/local", nil)(ctx, func(multihash []byte) error {
			if index, exists := snapshot.findIndex(multihash); exists {
				snapshot.isListed[index] = true
			} else if isEveryBlock {
				return announceIfMissing(multihash)
			}
			return nil
		})
		for _, list := range listings {
			if listErr == nil {
				listErr = list(ctx, announceIfMissing)
			}
		}
		if listErr == nil && (isEveryBlock || len(listings) > 0) {
			listErr = announceIfMissing(c.peer.Endpoint().ID.Multihash()) // the address record
		}
	}, 0, nil)
	withdrawnCount := 0
	if err == nil {
		if err = listErr; err == nil {
			withdrawnCount, err = c.withdrawMissing(ctx, snapshot)
		}
	}
	if progress.AcceptedCount+withdrawnCount > 0 {
		c.logger.Info("followed Kubo's repository", "announced_count", progress.AcceptedCount, "withdrawn_count", withdrawnCount)
	}
	return err
}

// checkIdentity also adopts Kubo's addresses if no provide call has reported any.
func (c *Connector) checkIdentity(ctx context.Context) error {
	node, err := c.rpc.fetchValue(ctx, "id", nil)
	if err != nil {
		return err
	}
	self := c.peer.Endpoint().ID.String()
	if node.ID != self {
		return fmt.Errorf("its peer id is %.120q, expected this peer's id %s; create this peer with `wayfern init --identity` and Kubo's config file", node.ID, self)
	}
	if c.peer.HasContentAddress() {
		return nil
	}
	var texts []string
	_ = json.Unmarshal(node.Addresses, &texts) // after an error, no address is usable
	var addresses []multiaddr.Multiaddr
	for _, text := range texts {
		// A newer node may have transports that this version cannot encode.
		if address, err := multiaddr.NewMultiaddr(strings.TrimSuffix(text, "/p2p/"+self)); err == nil {
			addresses = append(addresses, address)
		}
	}
	if err := c.peer.ReportProviderAddresses(ctx, addresses); err != nil || c.peer.HasContentAddress() {
		return err
	}
	return errors.New("it has no usable address; run its daemon online, or set provider_addresses")
}
