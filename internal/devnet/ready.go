package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
)

const (
	// statusTimeout bounds a status request, which a paused process never answers.
	statusTimeout = 2 * time.Second
	// logTailSize is how many bytes of a log an error message quotes.
	logTailSize = 1024
)

var errNotReady = errors.New("not ready")

func fetchPeerStatus(ctx context.Context, peer peerState) (httpapi.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := newAPIClient(peer.getAPIURL()).GetStatus(ctx)
	if err == nil && status.PeerID != peer.ID {
		err = fmt.Errorf("port %d belongs to peer %s, expected %s", peer.Port, status.PeerID, peer.ID)
	}
	return status, err
}

// newAPIClient returns a client for a URL from peerState.getAPIURL, which is always valid.
func newAPIClient(url string) *httpapi.Client {
	client, _ := httpapi.NewClient(url)
	return client
}

// newAdminClient is newAPIClient with the token of peer, which its settings may require.
func (d *Devnet) newAdminClient(peer peerState) *httpapi.Client {
	client := newAPIClient(peer.getAPIURL())
	// Without a token the peer admits a local caller, or says that it needs one.
	client.Token, _ = config.LoadToken(filepath.Join(d.getDataDirectory(peer), config.TokenFileName))
	return client
}

// waitUntilReady returns when all peers report readiness in one round of
// requests: a ready server has to catch up again when its neighbours change.
func (d *Devnet) waitUntilReady(ctx context.Context, peers []peerState, timeout time.Duration) error {
	pollContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	selectPending := func(candidates []peerState) []peerState {
		ready, _ := runForEach(candidates, func(peer peerState) error {
			if status, err := fetchPeerStatus(ctx, peer); err != nil || !status.IsReady {
				return errNotReady
			}
			return nil
		})
		return excludePeers(candidates, ready)
	}
	pending := peers
	err := pollUntil(pollContext, func() (bool, error) {
		if pending = selectPending(pending); len(pending) == 0 {
			pending = selectPending(peers)
		}
		for _, peer := range pending {
			if !d.isRunning(peer) {
				return false, d.newExitError(peer)
			}
		}
		return len(pending) == 0, nil
	})
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return fmt.Errorf("%w after %v: %s (see %s/api/v1/status and %s)", errNotReady, timeout,
			strings.Join(getNames(pending), ", "), pending[0].getAPIURL(), d.getLogPath(pending[0]))
	}
	return err
}

// waitIfQuorate is waitUntilReady, unless so few coordinators or servers run
// that waiting would be futile.
func (d *Devnet) waitIfQuorate(ctx context.Context, current *state, peers []peerState, timeout time.Duration) error {
	network, err := d.loadNetwork()
	if err != nil {
		return err
	}
	running := filterPeers(current.Peers, d.isRunning)
	coordinatorCount := len(filterByRole(running, config.RoleCoordinator))
	serverCount := len(filterByRole(running, config.RoleServer))
	if coordinatorCount < network.Coordinators.GetMajority() || serverCount < network.GetQuorums().GetMinMemberCount() {
		d.printProgress("warning: not waiting for readiness: it needs %d coordinators and %d servers, but %d and %d are running",
			network.Coordinators.GetMajority(), network.GetQuorums().GetMinMemberCount(), coordinatorCount, serverCount)
		return nil
	}
	return d.waitUntilReady(ctx, peers, timeout)
}

// newExitError reports an unexpected exit, with the end of the peer's log.
func (d *Devnet) newExitError(peer peerState) error {
	return fmt.Errorf("%s exited; its log %s ends with:\n%s", peer.Name, d.getLogPath(peer), readTail(d.getLogPath(peer)))
}

// readTail returns the last lines of a file, or the error from reading it.
func readTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, err = file.Seek(-logTailSize, io.SeekEnd) // Fails, and stays at 0, in a shorter file.
	isTruncated := err == nil
	content, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	tail := strings.TrimSpace(string(content))
	if _, wholeLines, hasNewline := strings.Cut(tail, "\n"); isTruncated && hasNewline {
		return wholeLines
	}
	return tail
}
