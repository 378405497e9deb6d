package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"
	"time"

	"github.com/wayfern/wayfern/internal/config"
)

// healthTimeout is how long a healthy process may take to report its status.
const healthTimeout = 5 * time.Second

const profilePath = "/debug/pprof/"

func isProfilePath(path string) bool { return strings.HasPrefix(path, profilePath) }

func (a *api) getProfileRoutes() []route {
	return []route{
		{"GET " + profilePath, accessAdmin, http.HandlerFunc(pprof.Index)},
		{"GET " + profilePath + "profile", accessAdmin, http.HandlerFunc(pprof.Profile)},
		{"GET " + profilePath + "trace", accessAdmin, http.HandlerFunc(pprof.Trace)},
	}
}

func (a *api) probeStatus(r *http.Request) (Status, error) {
	ctx, cancel := context.WithTimeout(r.Context(), healthTimeout)
	defer cancel()
	status, err := a.newStatus(ctx)
	if err != nil {
		err = fmt.Errorf("the event loop does not respond: %w", err)
	}
	return status, err
}

// checkHealth fails only for a defect that a restart can repair, so never
// because of other processes.
func (a *api) checkHealth(r *http.Request) (any, error) {
	_, err := a.probeStatus(r)
	return struct{}{}, err
}

func (a *api) checkReadiness(r *http.Request) (any, error) {
	status, err := a.probeStatus(r)
	if err == nil && !status.IsReady {
		err = fmt.Errorf("not ready: %s", strings.Join(status.UnreadyReasons, "; "))
	}
	return struct{}{}, err
}

// explainUnreadiness puts an incompatible release first, since it causes the other reasons.
func (a *api) explainUnreadiness(status *Status) []string {
	reasons := listUnreadyReasons(status)
	if err := a.process.GetIncompatibility(); err != nil && !status.IsReady {
		return append([]string{err.Error()}, reasons...)
	}
	return reasons
}

// listUnreadyReasons returns at least one reason unless status is ready.
func listUnreadyReasons(status *Status) (reasons []string) {
	switch {
	case status.IsReady:
		return nil
	case status.IsReplaced:
		return []string{"this coordinator has been replaced or removed; stop it"}
	case status.Configuration.Conflict != "":
		return []string{status.Configuration.Conflict}
	case status.Role == config.RoleCoordinator:
		return []string{"the coordinator knows no leader, is catching up before it votes, or cannot write its disk; if a majority of the disks is lost for good, run `wayfern network rebuild`"}
	}
	for _, space := range status.Keyspaces {
		switch {
		case status.Role != config.RoleServer:
		case !space.IsLeased:
			reasons = append(reasons, fmt.Sprintf("no membership lease in keyspace v%d: %s", space.Keyspace, cmp.Or(space.LeaseError, "no coordinator has answered yet")))
		case !space.IsSettled:
			reasons = append(reasons, fmt.Sprintf("joining keyspace v%d, which takes one membership lease", space.Keyspace))
		case !space.IsCaughtUp && space.VerificationError != "":
			reasons = append(reasons, fmt.Sprintf("cannot prove absence in keyspace v%d: %s", space.Keyspace, space.VerificationError))
		case !space.IsCaughtUp:
			reasons = append(reasons, fmt.Sprintf("copying the records of its ranges in keyspace v%d", space.Keyspace))
		}
	}
	if len(reasons) == 0 || status.Keyspaces[0].ContactCount == 0 {
		reasons = append(reasons, "isolated: no server has answered lately; check this peer's connection, and that its network file equals `wayfern network show` on another peer")
	}
	return reasons
}

// listWarnings ignores a full keyspace that the phase does not require, since that is expected at low adoption.
func listWarnings(status *Status) (warnings []string) {
	if status.UpgradeWarning != "" {
		warnings = append(warnings, status.UpgradeWarning)
	}
	for _, space := range status.Keyspaces {
		if space.WriteError != "" && slices.Contains(status.Policy.Required, int(space.Keyspace)) {
			warnings = append(warnings, fmt.Sprintf("this server has refused writes in keyspace v%d: %s", space.Keyspace, space.WriteError))
		}
	}
	if status.Provider.WriteError != "" {
		warnings = append(warnings, "retrying unconfirmed records: "+status.Provider.WriteError)
	}
	return warnings
}

// FetchProfile returns a runtime profile, such as "heap" or "profile?seconds=10".
func (c *Client) FetchProfile(ctx context.Context, name string) ([]byte, error) {
	request, err := c.newRequest(ctx, profilePath+name, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.send(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}
