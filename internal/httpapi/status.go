package httpapi

import (
	"context"
	"net/http"
	"os"
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/policy"
)

func (a *api) getStatusRoutes() []route {
	return slices.Concat(a.getMonitoringRoutes(), a.getProfileRoutes(), []route{
		{"GET " + statusPath, accessMonitor, jsonHandler(a.getStatus)},
		{"GET " + networkPath, accessMonitor, jsonHandler(a.getNetworkStatus)},
		{"GET " + configurationPath, accessMonitor, jsonHandler(a.getConfiguration)},
		{"GET " + serversPath, accessMonitor, jsonHandler(a.listServers)},
		{"GET " + coordinatorsPath, accessMonitor, jsonHandler(a.listCoordinators)},
	})
}

// NewJSONHandler responds with the result of handle as JSON, or with its error.
func NewJSONHandler(handle func(*http.Request) (any, error)) http.Handler { return jsonHandler(handle) }

func (a *api) getStatus(r *http.Request) (any, error) { return a.newStatus(r.Context()) }

func (a *api) newStatus(ctx context.Context) (Status, error) {
	endpoint := a.process.Endpoint()
	status := Status{
		Role:      a.config.Role,
		Version:   a.config.Version,
		PeerID:    endpoint.ID,
		NetworkID: a.config.NetworkID,
		Address:   endpoint.Address,
		PID:       os.Getpid(),
		Keyspaces: []peer.KeyspaceStatus{},
	}
	if a.coordinator != nil {
		snapshot, err := a.coordinator.GetStatus(ctx)
		status.IsReady, status.IsLeader = snapshot.IsReady, snapshot.IsLeader
		status.IsReplaced, status.Configuration = snapshot.IsReplaced, snapshot.Configuration
		status.UnreadyReasons = a.explainUnreadiness(&status)
		if result, _ := a.coordinator.FindRecentSurvey(ctx); result != nil && result.DescribeAffectedKeys() != "" {
			status.Warnings = []string{result.DescribeAffectedKeys()}
		}
		return status, err
	}
	snapshot, err := a.peer.GetStatus(ctx)
	if err != nil {
		return status, err
	}
	status.IsReady, status.Configuration = snapshot.IsReady, snapshot.Configuration
	status.Policy = new(newPolicy(snapshot.Policy))
	status.ProvidedCount, status.Provider = snapshot.ProvidedCount, snapshot.Provider
	status.Keyspaces = append(status.Keyspaces, snapshot.Keyspaces...)
	status.UpgradeWarning = describeUpgradeNeed(&status, snapshot.UpgradeNotice)
	status.UnreadyReasons, status.Warnings = a.explainUnreadiness(&status), listWarnings(&status)
	for _, getWarning := range []func() string{a.provideRefusals.getWarning, a.ipnsRefusals.getWarning, a.config.Upstreams.GetWarning, a.config.GetWarning} {
		if getWarning == nil {
			continue
		}
		if warning := getWarning(); warning != "" {
			status.Warnings = append(status.Warnings, warning)
		}
	}
	return status, nil
}

func (a *api) getNetworkStatus(r *http.Request) (any, error) {
	reply, err := a.process.GetNetworkStatus(r.Context())
	if err != nil {
		return nil, err
	}
	status := NetworkStatus{
		Epoch:           reply.Epoch,
		InstalledPolicy: newPolicy(&reply.InstalledPolicy),
		CommandSequence: reply.CommandSequence,
		Keyspaces:       make([]NetworkKeyspace, len(reply.Keyspaces)),
		Governor:        reply.Governor,
		Remedy:          reply.Remedy,
	}
	status.InstalledPolicy.Required = listVersions(reply.InstalledPolicy.Required &^ reply.Unenforced)
	status.InstalledPolicy.Unenforced = listVersions(reply.Unenforced)
	for i, counts := range reply.Keyspaces {
		status.Keyspaces[i] = NetworkKeyspace(counts)
	}
	return status, nil
}

func newPolicy(p *policy.Policy) Policy {
	return Policy{
		Sequence:       p.Sequence,
		MinReadVersion: p.MinReadVersion,
		Required:       listVersions(p.Required),
		Complete:       listVersions(p.Complete),
		Extension:      string(p.Extension),
	}
}

// listVersions returns integers, because JSON encodes []keyspace.Version as base64.
func listVersions(versions keyspace.Versions) []int {
	list := []int{}
	for _, version := range versions.List() {
		list = append(list, int(version))
	}
	return list
}
