package devnet

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"sync"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
)

// The names of the phases, which a policy carries in its extension.
const (
	PhaseServeBoth = "serve-both"
	PhasePreferNew = "prefer-new"
	PhaseNewOnly   = "new-only"
)

// resolvePhase returns the phase of the coordinators' installed policy. If they
// do not answer, it uses the latest policy that a running peer has or that an
// earlier call saved.
func (d *Devnet) resolvePhase(ctx context.Context, current *state) string {
	// A missing or damaged file means the genesis policy.
	var saved httpapi.Policy
	if content, err := os.ReadFile(d.getPolicyPath()); err == nil {
		_ = json.Unmarshal(content, &saved)
	}
	running := filterPeers(current.Peers, d.isRunning)
	latest := fetchInstalledPolicy(ctx, filterByRole(running, config.RoleCoordinator))
	if latest == nil {
		latest = fetchLatestPolicy(ctx, running, &saved)
	}
	if latest.Sequence > saved.Sequence || latest.Sequence == saved.Sequence && latest.Extension != saved.Extension {
		if content, err := json.Marshal(latest); err == nil {
			_ = replaceFile(d.getPolicyPath(), content) // Only a cache.
		}
	}
	return cmp.Or(latest.Extension, PhaseServeBoth)
}

// fetchInstalledPolicy returns the first answer of any of coordinators, or nil. Its
// extension is the governor's phase, which says new-only one policy earlier.
func fetchInstalledPolicy(ctx context.Context, coordinators []peerState) *httpapi.Policy {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	policies := make(chan *httpapi.Policy, len(coordinators))
	_, _ = runForEach(coordinators, func(coordinator peerState) error {
		status, err := newAPIClient(coordinator.getAPIURL()).GetNetworkStatus(ctx)
		if err == nil {
			governor := struct{ Phase *string }{&status.InstalledPolicy.Extension}
			_ = json.Unmarshal(status.Governor, &governor) // The old software has no governor.
			policies <- &status.InstalledPolicy
			cancel()
		}
		return err
	})
	close(policies)
	return <-policies
}

// fetchLatestPolicy returns the policy with the highest sequence among latest
// and those of the peers that answer.
func fetchLatestPolicy(ctx context.Context, peers []peerState, latest *httpapi.Policy) *httpapi.Policy {
	var mutex sync.Mutex
	_, _ = runForEach(peers, func(peer peerState) error {
		status, err := fetchPeerStatus(ctx, peer)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil && status.Policy != nil && status.Policy.Sequence > latest.Sequence {
			latest = status.Policy
		}
		return err
	})
	return latest
}
