package simulation_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

// countExposures runs action and counts, by type, the messages that contain the
// digest of any content from newContents.
func (n *network) countExposures(action func()) map[string]int {
	counts := map[string]int{}
	var contents [][]byte
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, encoded []byte) {
		for len(contents) < n.contentCount {
			contents = append(contents, simulation.NewContent(len(contents)+1))
		}
		if slices.ContainsFunc(contents, func(content []byte) bool { return bytes.Contains(encoded, content[2:]) }) {
			counts[fmt.Sprintf("%T", message)]++
		}
	}
	action()
	n.Run(time.Second)
	n.Observe = nil
	return counts
}

func TestNoMessageHasTheMultihashOnceNewKeyspaceIsComplete(t *testing.T) {
	n := newNetwork(t, 22, 22, useShortLifetime)
	// These new clients use the network in serve-both and miss every later policy.
	var earlyContents [][]byte
	var stoppedClient *simulation.Node
	if counts := n.countExposures(func() { earlyContents, stoppedClient = n.storeAndExit(newVersion, 1) }); len(counts) == 0 {
		t.Fatal("the observer did not see the multihash of an announce in serve-both")
	}
	disconnectedClient := n.AddPeer(config.RoleClient, newVersion)
	n.expectAbsent(n.newContents(1), disconnectedClient)
	n.Partition([]*simulation.Node{disconnectedClient})

	n.moveToNewOnly()
	if !n.WaitUntil(2*n.Config.GetHorizon(), func() bool {
		status, err := n.GetStatus()
		return err == nil && status.InstalledPolicy.Complete == keyspace.NewVersions(newVersion)
	}) {
		t.Fatal("the new keyspace did not become complete")
	}

	checkNoExposure := func(situation string, action func()) {
		if counts := n.countExposures(action); len(counts) > 0 {
			t.Errorf("%s: messages with a multihash: %v", situation, counts)
		}
	}
	checkNoExposure("a client announces as soon as it is reconnected", func() {
		n.Heal()
		n.store(disconnectedClient, 1)
	})
	checkNoExposure("a client announces, and renews its catalog, as soon as it restarts", func() {
		stoppedClient.Start()
		n.store(stoppedClient, 1)
		n.Run(n.Config.ReannounceInterval)
		n.expectFound(earlyContents, stoppedClient, n.newClient)
	})
	checkNoExposure("a client announces or looks up as soon as it first starts", func() {
		n.store(n.AddPeer(config.RoleClient, newVersion), 1)
		n.expectAbsent(n.newContents(1), n.AddPeer(config.RoleClient, newVersion))
	})
	checkNoExposure("servers join, leave and crash", func() {
		contents := n.store(n.newClient, 5)
		n.AddPeer(config.RoleServer, newVersion)
		n.stop(n.getServers()[0])
		crash(n.getServers()[1])
		n.Run(n.Config.RecordLifetime)
		n.expectFound(contents, n.newClient, n.newClient)
	})
}
