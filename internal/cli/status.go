package cli

import (
	"context"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
)

func newStatusCommand() *cobra.Command {
	var isJSON bool
	command := NewAPICommand("status", "Describe a running server, client or coordinator", cobra.NoArgs,
		func(command *cobra.Command, client *httpapi.Client, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), RequestTimeout)
			defer cancel()
			status, err := client.GetStatus(ctx)
			if err != nil {
				return err
			}
			if isJSON {
				return PrintJSON(command, status)
			}
			return writeStatus(command.OutOrStdout(), status)
		})
	AddJSONFlag(command, &isJSON)
	return command
}

func writeStatus(output io.Writer, status httpapi.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "role\t%s\nversion\t%d\npeer id\t%s\naddress\t%s\nnetwork\t%s\npid\t%d\nready\t%t\n",
		status.Role, status.Version, status.PeerID, status.Address, status.NetworkID, status.PID, status.IsReady)
	if status.Role == config.RoleCoordinator {
		fmt.Fprintf(table, "leader\t%t\n", status.IsLeader)
		return table.Flush()
	}
	if p := status.Policy; p != nil {
		fmt.Fprintf(table, "policy\t%d: readers need version %d, writes need keyspaces %v\n", p.Sequence, p.MinReadVersion, p.Required)
	}
	fmt.Fprintf(table, "provided\t%d\n", status.ProvidedCount)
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
