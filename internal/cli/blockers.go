package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/blockers"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/policy"
)

// NewBlockersCommand returns "migration blockers".
func NewBlockersCommand() *cobra.Command {
	var keyPath string
	var isJSON bool
	var rowLimit uint32
	command := NewAPICommand("blockers", "List the old servers, clients and providers", cobra.NoArgs,
		func(command *cobra.Command, client *httpapi.Client, _ []string) error {
			var authorization *policy.CensusAuthorization
			if command.Flags().Changed("operator-key") {
				signed, err := authorizeCensus(command, client, keyPath)
				if err != nil {
					return err
				}
				authorization = &signed
			}
			ctx, cancel := watchProcess(command.Context(), client, RequestTimeout)
			defer cancel()
			report, err := client.ListBlockers(ctx, authorization)
			switch {
			case err != nil:
				return err
			case isJSON:
				err = PrintJSON(command, report)
			default:
				err = writeBlockers(command.OutOrStdout(), &report, int(rowLimit), authorization != nil)
			}
			if err != nil || authorization == nil {
				return err
			}
			return checkBlockerCoverage(command, &report)
		})
	command.Long = `List the servers that do not count as upgraded. With --operator-key, also ask every
server for the old clients, by subnet and release, and the old providers, by record count.`
	command.Flags().StringVar(&keyPath, "operator-key", "", "private key `file` of an operator, for the clients and providers")
	command.Flags().Uint32Var(&rowLimit, "limit", 20, "rows of each table, or 0 for all; --json has all")
	AddJSONFlag(command, &isJSON)
	return command
}

func authorizeCensus(command *cobra.Command, client *httpapi.Client, keyPath string) (authorization policy.CensusAuthorization, err error) {
	key, err := loadSecret(command, keyPath, config.LoadKey)
	if err != nil {
		return authorization, err
	}
	ctx, cancel := context.WithTimeout(command.Context(), RequestTimeout)
	defer cancel()
	status, err := client.GetStatus(ctx)
	return policy.NewCensusAuthorization(status.NetworkID, key, status.PeerID, time.Now()), err
}

// checkBlockerCoverage fails unless 90% of the servers have answered. Fewer miss over one client in 1,000, and count the others too low.
func checkBlockerCoverage(command *cobra.Command, report *blockers.Report) error {
	if report.RefusedCount > 0 {
		command.PrintErrf("warning: %d servers refused the key, one with %q. If their network files lack it, run \"network add-operator\" for it\n", report.RefusedCount, report.Refusal)
	}
	if report.IsTruncated {
		command.PrintErrln("warning: some servers know too many old clients, and left out the smallest groups or providers")
	}
	if 10*report.AnsweredCount < 9*report.ServerCount || report.AnsweredCount == 0 {
		return newExitError(ExitUnavailable, "only %d of %d servers answered, so the lists of clients and providers are incomplete", report.AnsweredCount, report.ServerCount)
	}
	return nil
}

func writeBlockers(output io.Writer, report *blockers.Report, rowLimit int, hasClients bool) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Old servers: %d of %d\n", len(report.Servers), report.ServerCount)
	writeRows(table, "SERVER\tADDRESS\tSTATE\tOWNER\tRELEASE", report.Servers, rowLimit, func(s blockers.Server) string {
		return fmt.Sprintf("%s\t%s\t%s\t%s\t%s", s.ID, s.Address, s.State, cmp.Or(escapeControlCharacters(s.Owner), "-"), cmp.Or(s.Release, "-"))
	})
	if !hasClients {
		fmt.Fprintln(table, "\nOld clients and providers need --operator-key.")
		return table.Flush()
	}
	clientCount, recordCount := 0, 0
	for _, group := range report.Clients {
		clientCount += group.ClientCount
	}
	for _, provider := range report.Providers {
		recordCount += provider.RecordCount
	}
	fmt.Fprintf(table, "\nOld clients: about %d online, as %d of %d servers report\n", clientCount, report.AnsweredCount, report.ServerCount)
	writeRows(table, "CLIENTS\tSUBNET\tRELEASE", report.Clients, rowLimit, func(g blockers.ClientGroup) string {
		return fmt.Sprintf("%d\t%s\t%s", g.ClientCount, g.Subnet, g.Release)
	})
	fmt.Fprintf(table, "\nOld providers: %d online, with %d records\n", len(report.Providers), recordCount)
	writeRows(table, "RECORDS\tPROVIDER\tSUBNET\tRELEASE", report.Providers, rowLimit, func(p blockers.Provider) string {
		return fmt.Sprintf("%d\t%s\t%s\t%s", p.RecordCount, p.ID, p.Subnet, p.Release)
	})
	return table.Flush()
}

// writeRows writes all rows if rowLimit is 0.
func writeRows[T any](table io.Writer, header string, rows []T, rowLimit int, format func(T) string) {
	shownCount := min(len(rows), cmp.Or(rowLimit, len(rows)))
	if shownCount > 0 {
		fmt.Fprintln(table, header)
	}
	for _, row := range rows[:shownCount] {
		fmt.Fprintln(table, format(row))
	}
	if shownCount < len(rows) {
		fmt.Fprintf(table, "--limit 0 shows the other %d.\n", len(rows)-shownCount)
	}
}
