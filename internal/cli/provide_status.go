package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/membership"
)

// provideStatus is the output of "provide status".
type provideStatus struct {
	ProvidedCount int `json:"provided_count"`
	announce.Status
	Configuration membership.ConfigurationStatus `json:"configuration"`
}

func newProvideStatusCommand() *cobra.Command {
	var isJSON bool
	command := NewAPICommand("status", "Show how many ids the peer provides, and whether their renewal keeps up", cobra.NoArgs,
		func(command *cobra.Command, client *httpapi.Client, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), RequestTimeout)
			defer cancel()
			process, err := client.GetStatus(ctx)
			if err != nil {
				return err
			}
			if process.Role == config.RoleCoordinator {
				return newExitError(ExitUsage, "a coordinator provides nothing; use the API of a server or client")
			}
			status := provideStatus{process.ProvidedCount, process.Provider, process.Configuration}
			if isJSON {
				err = PrintJSON(command, status)
			} else {
				err = status.write(command.OutOrStdout())
			}
			if conflict := status.Configuration.Conflict; conflict != "" {
				return cmp.Or(err, newExitError(ExitUnavailable, "nothing can be announced or renewed: %s", conflict))
			}
			if status.IsAtRisk {
				return cmp.Or(err, newExitError(ExitUnavailable, "renewal has failed or is too slow; records may lapse from %s", status.EarliestExpiry.Format(time.RFC3339)))
			}
			return err
		})
	AddJSONFlag(command, &isJSON)
	return command
}

func (s *provideStatus) write(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "provided\t%d\nunconfirmed\t%d\n", s.ProvidedCount, s.UnconfirmedCount)
	if s.PendingWithdrawalCount > 0 {
		fmt.Fprintf(table, "pending withdrawals\t%d\n", s.PendingWithdrawalCount)
	}
	if !s.EarliestExpiry.IsZero() {
		fmt.Fprintf(table, "earliest expiry\t%s (%s left)\n", s.EarliestExpiry.Format(time.RFC3339), max(time.Until(s.EarliestExpiry), 0).Round(time.Second))
	}
	fmt.Fprintf(table, "renewal lag\t%s\nat risk\t%t\n", s.RenewalLag.Round(time.Second), s.IsAtRisk)
	if s.WriteError != "" {
		fmt.Fprintf(table, "last failure\t%s\n", escapeControlCharacters(s.WriteError))
	}
	if len(s.Configuration.Overrides) > 0 {
		writeConfiguration(table, s.Configuration)
	}
	return table.Flush()
}
