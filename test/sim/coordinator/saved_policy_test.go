package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// rewriteInReleasedFormat reads and writes a peer state with the layout of release e1c6e05.
func rewriteInReleasedFormat(t *testing.T, state store.State) {
	t.Helper()
	var savedPolicy *policy.Policy
	var contacts []identity.Endpoint
	var revisions *config.Revisions
	layout := codec.Func(func(c *codec.Codec) {
		c.FormatVersion("peer state", 1)
		codec.Optional(c, &savedPolicy)
		codec.Slice(c, &contacts, 64)
		codec.Extension(c, 53, &revisions)
	})
	if err := store.Load(state, layout); err != nil {
		t.Fatalf("release e1c6e05 cannot read the peer state: %v", err)
	}
	if err := state.SaveState(codec.Encode(layout)); err != nil {
		t.Fatal(err)
	}
}

func TestSavedPolicyOutlastsAMissedReplacementOfAllCoordinators(t *testing.T) {
	t.Parallel()
	for name, isReleasedFormat := range map[string]bool{"current format": false, "released format": true} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 12, 12)
			contents := n.Store(n.NewClient, 1)
			n.MoveToNewOnly()
			n.Run(5 * time.Second)
			expected := n.OldClient.Peer.GetStatus().Policy.Sequence
			site := append(slices.Clone(n.GetServers()[9:]), n.OldClient, n.NewClient)
			simtest.Crash(site...)
			for index := range n.Coordinators {
				replaceCoordinator(n, index).Crash()
				n.Run(5 * time.Second)
			}
			for _, node := range site {
				if node.NetworkFile = n.GetLiveNetwork(); isReleasedFormat {
					rewriteInReleasedFormat(t, node.Disk.State)
				}
			}
			n.Partition(site)
			for startIndex := range 2 { // the first run saves a state without revisions
				simtest.Start(site...)
				n.Run(2 * n.Config.RefreshInterval)
				for _, node := range site {
					if sequence := node.Peer.GetStatus().Policy.Sequence; sequence != expected {
						t.Errorf("%s has policy %d after start %d, expected %d", node.Name, sequence, startIndex+1, expected)
					}
				}
				n.ExpectOutcome(n.OldClient, contents[0], lookup.VersionRefused, lookup.Unavailable)
				n.ExpectNoExposure(n.NewClient)
				simtest.Crash(site...)
			}
		})
	}
}
