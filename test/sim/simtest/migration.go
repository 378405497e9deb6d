package simtest

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
)

// WaitUntilComplete waits until NewClient's policy has exactly the expected complete keyspaces.
func (n *Network) WaitUntilComplete(expected keyspace.Versions) {
	n.T.Helper()
	if !n.WaitUntil(2*n.Config.GetHorizon(), func() bool { return n.NewClient.Peer.GetStatus().Policy.Complete == expected }) {
		n.T.Fatalf("the complete keyspaces did not become %v", expected.List())
	}
}

// WaitForPhase lets the gates move the network to phase, and holds it there.
func (n *Network) WaitForPhase(phase string) {
	n.T.Helper()
	n.MustExecute(policy.CommandResume)
	timeout := time.Minute
	if phase == migration.NewOnly.String() {
		timeout += n.Config.GetTimestampBound()
	}
	if !n.WaitUntil(timeout, func() bool {
		status, err := n.GetStatus()
		return err == nil && string(status.InstalledPolicy.Extension) == phase
	}) {
		status, _ := n.GetStatus()
		n.T.Fatalf("the network did not reach %s: %s", phase, status.Governor)
	}
	n.MustExecute(policy.CommandHold)
}

// GetMigrationStatus asks the leader for the governor's status.
func (n *Network) GetMigrationStatus() (status migration.Status) {
	n.T.Helper()
	network, err := n.GetStatus()
	if err == nil {
		err = json.Unmarshal(network.Governor, &status)
	}
	if err != nil {
		n.T.Fatal(err)
	}
	return status
}

// WaitForStatus ends the test unless the governor's status is as expected within timeout.
func (n *Network) WaitForStatus(description string, timeout time.Duration, isExpected func(migration.Status) bool) {
	n.T.Helper()
	if !n.WaitUntil(timeout, func() bool { return isExpected(n.GetMigrationStatus()) }) {
		n.T.Fatalf("expected %s:\n%s", description, n.GetMigrationStatus().Format())
	}
}

// WaitForReportedPhase waits until the governor's status names phase.
func (n *Network) WaitForReportedPhase(phase migration.Phase) {
	n.T.Helper()
	n.WaitForStatus(phase.String(), 2*time.Minute, func(s migration.Status) bool { return s.Phase == phase })
}

// MoveToNewOnly upgrades every server, with the old client offline meanwhile.
func (n *Network) MoveToNewOnly() {
	n.T.Helper()
	n.OldClient.Crash()
	for _, server := range n.GetServers() {
		if server.Version == OldVersion {
			server.Upgrade()
			n.Run(100 * time.Millisecond)
		}
	}
	n.WaitForPhase("new-only")
	n.Run(2 * n.Config.MembershipLease) // the second policy drops v1 writes
	n.OldClient.Start()
}

// WaitForNewOnly waits for the phase new-only, and for a policy that does not require v1.
func (n *Network) WaitForNewOnly() {
	n.T.Helper()
	n.WaitForPhase("new-only")
	n.WaitForPolicy("no v1 writes", func(p *policy.Policy) bool { return !p.Required.Contains(OldVersion) })
}

// GetServerPolicy returns the policy of the first server.
func (n *Network) GetServerPolicy() *policy.Policy {
	return n.GetServers()[0].Peer.Router.Directory.GetPolicy()
}

// DescribePolicy formats GetServerPolicy for a failure message.
func (n *Network) DescribePolicy() string {
	p := n.GetServerPolicy()
	return fmt.Sprintf("policy %d (%s, required %v, complete %v)", p.Sequence, p.Extension, p.Required.List(), p.Complete.List())
}

// WaitForPolicy ends the test unless GetServerPolicy is as expected within 5 horizons.
func (n *Network) WaitForPolicy(description string, isExpected func(*policy.Policy) bool) {
	n.T.Helper()
	if !n.WaitUntil(5*n.Config.GetHorizon(), func() bool { return isExpected(n.GetServerPolicy()) }) {
		n.T.Fatalf("expected %s, got %s", description, n.DescribePolicy())
	}
}
