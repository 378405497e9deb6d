package simtest

import (
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/survey"
	"github.com/wayfern/wayfern/lab/simulation"
)

// MustExecute runs an operator's command, and ends the test if it fails.
func (n *Network) MustExecute(kind policy.CommandKind) {
	n.T.Helper()
	if err := n.Execute(kind); err != nil {
		n.T.Fatal(err)
	}
}

// NewAddition returns the change that makes nodes coordinators.
func NewAddition(nodes ...*simulation.Node) config.Change {
	var endpoints []config.NamedEndpoint
	for _, node := range nodes {
		endpoints = append(endpoints, config.NamedEndpoint{Endpoint: node.Endpoint})
	}
	return *config.NewAddition(endpoints...)
}

// WaitForCoordinators waits until all are ready.
func (n *Network) WaitForCoordinators() {
	n.T.Helper()
	for index, node := range n.Coordinators {
		if !n.WaitUntil(30*time.Second, func() bool { return node.Coordinator.GetStatus().IsReady }) {
			n.T.Fatalf("coordinator %d has the status %+v", index, node.Coordinator.GetStatus())
		}
	}
}

// StartAddedCoordinators gives nodes the configuration in force, which must list them.
func (n *Network) StartAddedCoordinators(nodes ...*simulation.Node) {
	for _, node := range nodes {
		node.NetworkFile, n.Coordinators = n.GetLiveNetwork(), append(n.Coordinators, node)
		node.Start()
	}
	n.SetObservedCoordinators(n.GetLiveNetwork())
}

// AddCoordinators adds nodes to the configuration, starts them, and waits for all coordinators.
func (n *Network) AddCoordinators(nodes ...*simulation.Node) {
	n.T.Helper()
	n.MustConfigure(NewAddition(nodes...))
	n.StartAddedCoordinators(nodes...)
	n.WaitForCoordinators()
}

// RestartLeader crashes the leading coordinator and starts it again.
func (n *Network) RestartLeader() {
	for _, node := range n.Coordinators {
		if node.Coordinator.GetStatus().IsLeader {
			node.Crash()
			node.Start()
		}
	}
}

// maxSurveyDuration is the time after which the status page calls its map outdated.
const maxSurveyDuration = 20 * time.Second

// RunSurvey surveys all keyspaces from OldClient.
func (n *Network) RunSurvey() []survey.Keyspace {
	n.T.Helper()
	h, startTime := n.OldClient.Host, n.Elapsed()
	surveyor := &survey.Surveyor{Host: h, Client: membership.NewClient(h, &n.Config.Coordinators), Parameters: &n.Config.Parameters}
	result := simulation.Await(n.Cluster, func(done func(survey.Result)) {
		surveyor.Run(func(result survey.Result, err error) {
			if done(result); err != nil {
				n.T.Error(err)
			}
		})
	})
	if elapsed := n.Elapsed() - startTime; elapsed > maxSurveyDuration {
		n.T.Errorf("the survey took %v, expected at most %v", elapsed, maxSurveyDuration)
	}
	return result.Keyspaces
}

// DeclareCrashed ends all holds, and runs until the servers have the new views.
func (n *Network) DeclareCrashed() {
	n.MustExecute(policy.CommandDeclareCrashed)
	n.Run(n.Config.MembershipLease)
}
