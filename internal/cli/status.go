package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/membership"
)

// readyPollInterval is the resolution of "status --wait".
const readyPollInterval = 200 * time.Millisecond

func newStatusCommand() *cobra.Command {
	var isJSON bool
	var waitTimeout time.Duration
	command := NewAPICommand("status", "Describe a running server, client or coordinator", cobra.NoArgs,
		func(command *cobra.Command, client *httpapi.Client, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), cmp.Or(waitTimeout, RequestTimeout))
			defer cancel()
			status, err := client.GetStatus(ctx)
			if waitTimeout > 0 && !status.IsReady {
				status, err = waitUntilReady(ctx, client, status, err)
			}
			if err != nil {
				return err
			}
			if isJSON {
				return PrintJSON(command, status)
			}
			return writeStatus(command.OutOrStdout(), status)
		})
	AddJSONFlag(command, &isJSON)
	command.Flags().Var((*positiveDuration)(&waitTimeout), "wait", "wait this long for the process to be ready, and exit with code 4 if it is not")
	return command
}

// waitUntilReady polls after a first request that gave status or err. The process
// need not be listening yet.
func waitUntilReady(ctx context.Context, client *httpapi.Client, status httpapi.Status, err error) (httpapi.Status, error) {
	for !status.IsReady {
		cause := strings.Join(status.UnreadyReasons, "; ")
		if err != nil {
			cause = err.Error()
		}
		select {
		case <-ctx.Done():
		case <-time.After(readyPollInterval):
			status, err = client.GetStatus(ctx)
		}
		if ctx.Err() != nil && !status.IsReady {
			return status, fmt.Errorf("%w, and still not ready: %s", ctx.Err(), cause)
		}
	}
	return status, nil
}

func writeStatus(output io.Writer, status httpapi.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "role\t%s\nversion\t%d\npeer id\t%s\naddress\t%s\nnetwork\t%s\npid\t%d\nready\t%t\n",
		status.Role, status.Version, status.PeerID, status.Address, status.NetworkID, status.PID, status.IsReady)
	for _, reason := range status.UnreadyReasons {
		fmt.Fprintf(table, "\t%s\n", escapeControlCharacters(reason))
	}
	for _, warning := range status.Warnings {
		fmt.Fprintf(table, "warning\t%s\n", escapeControlCharacters(warning))
	}
	writeConfiguration(table, status.Configuration)
	if status.Role == config.RoleCoordinator {
		fmt.Fprintf(table, "leader\t%t\n", status.IsLeader)
		return table.Flush()
	}
	if p := status.Policy; p != nil {
		fmt.Fprintf(table, "policy\t%s: readers need version %d, writes need keyspaces %v\n",
			strings.TrimSpace(fmt.Sprint(p.Sequence, " ", escapeControlCharacters(p.Extension))), p.MinReadVersion, p.Required)
	}
	fmt.Fprintf(table, "provided\t%d, with a backlog of at most %d\n", status.ProvidedCount, status.Provider.UnconfirmedCount)
	if status.Provider.IsAtRisk {
		fmt.Fprintln(table, "\trecords will lapse unless their renewal is confirmed soon")
	}
	for _, space := range status.Keyspaces {
		fmt.Fprintf(table, "keyspace v%d\t%d contacts", space.Keyspace, space.ContactCount)
		if status.Role == config.RoleServer {
			fmt.Fprintf(table, ", %d entries, %d members in its region, leased %t, settled %t, caught up %t",
				space.EntryCount, space.MemberCount, space.IsLeased, space.IsSettled, space.IsCaughtUp)
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}

func writeConfiguration(table io.Writer, status membership.ConfigurationStatus) {
	fmt.Fprintf(table, "configuration\trevision %d\n", status.Revision)
	for _, override := range status.Overrides {
		fmt.Fprintf(table, "\t%s\n", escapeControlCharacters(override))
	}
}
