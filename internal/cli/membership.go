package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/survey"
)

// maxPreviewCount is the servers that a confirmation names.
const maxPreviewCount = 20

const (
	declarationWarning = "If they are only cut off, a record that they alone hold will be reported as not found."
	waiverWarning      = "A STORED record that no remaining server holds will be reported as not found, until its provider renews it."
)

func newMembershipCommand() *cobra.Command {
	command := &cobra.Command{Use: "membership", Short: "List the servers and coordinators, or resolve a loss of servers"}
	command.AddCommand(
		newMembershipListCommand(),
		newMembershipLossCommand("Declare that the servers lost in a suspected split have crashed", policy.CommandDeclareCrashed, policy.CommandDeclareServersCrashed, previewDeclareCrashed),
		newMembershipLossCommand("Give up the records of lost servers, or of key ranges that have lost too many holders", policy.CommandWaive, policy.CommandWaiveServers, newWaivePreview()),
	)
	return command
}

func addPrefixFlag(command *cobra.Command, prefix *keyspace.Prefix) {
	command.Flags().Func("prefix", "apply only to positions that start with these `BITS` (default: the whole keyspace)", func(text string) (err error) {
		if text == "" { // an unset shell variable must not select the whole keyspace
			return errors.New(`expected binary digits, or "*" for the whole keyspace`)
		}
		*prefix, err = keyspace.ParsePrefix(text)
		return err
	})
}

// memberList is the output of "membership list". ServerList is nil without a leader.
type memberList struct {
	httpapi.CoordinatorList
	*httpapi.ServerList
	// Remedy is that of httpapi.NetworkStatus.
	Remedy string `json:"remedy,omitempty"`
}

func newMembershipListCommand() *cobra.Command {
	var filter httpapi.ServerFilter
	var selection policy.Selection
	var isJSON, isUncertified bool
	isSelected := make([]bool, len(httpapi.ServerStates))
	command := NewAPICommand("list", "Show the coordinators' health and the servers", cobra.NoArgs,
		func(command *cobra.Command, client *httpapi.Client, _ []string) (err error) {
			for index, state := range httpapi.ServerStates {
				if isSelected[index] {
					filter.States = append(filter.States, state)
				}
			}
			ctx, cancel := watchProcess(command.Context(), client, RequestTimeout)
			defer cancel()
			var list memberList
			if list.CoordinatorList, err = client.ListCoordinators(ctx); err != nil {
				return err
			}
			servers, serversErr := client.ListServers(ctx, filter)
			if serversErr == nil {
				servers.Servers = slices.DeleteFunc(selectServers(servers.Servers, &selection), func(server httpapi.Server) bool { return isUncertified && server.Owner != "" })
				list.ServerList = &servers
				if network, err := client.GetNetworkStatus(ctx); err == nil { // the list is useful without it
					list.Remedy = network.Remedy
				}
			}
			if isJSON {
				return cmp.Or(serversErr, PrintJSON(command, list))
			}
			return cmp.Or(serversErr, list.write(command.OutOrStdout()))
		})
	for index, usage := range []string{"renew their lease", "are listed but overdue", "were removed in a suspected split", "left or expired in the last hour"} {
		command.Flags().BoolVar(&isSelected[index], httpapi.ServerStates[index], false, "list the servers that "+usage)
	}
	command.Flags().BoolVar(&filter.IsOld, "old", false, "list only servers that do not count as upgraded")
	command.Flags().BoolVar(&isUncertified, "uncertified", false, "list only servers without a certificate")
	addPrefixFlag(command, &filter.Prefix)
	addSelectionFlags(command, func() *policy.Selection { return &selection })
	AddJSONFlag(command, &isJSON)
	return command
}

func (list *memberList) write(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "COORDINATOR\tADDRESS\tSTATE")
	for _, c := range list.Coordinators {
		fmt.Fprintf(table, "%s\t%s\n", strings.Replace(c.Endpoint.String(), "@", "\t", 1), c.State)
	}
	if list.ServerList != nil {
		var counts []string
		for _, state := range httpapi.ServerStates {
			counts = append(counts, fmt.Sprintf("%d %s", list.Counts[state], state))
		}
		fmt.Fprintf(table, "\nservers: %s in the last hour\n", strings.Join(counts, ", "))
		writeServers(table, list.Servers)
	}
	if list.Remedy != "" {
		fmt.Fprintf(table, "\n%s\n", escapeControlCharacters(list.Remedy))
	}
	return table.Flush()
}

func writeServers(table io.Writer, servers []httpapi.Server) {
	if len(servers) > 0 {
		fmt.Fprintln(table, "SERVER\tADDRESS\tVERSION\tSTATE\tLAST SEEN\tOWNER")
	}
	for _, s := range servers {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s ago\t%s\n", s.ID, s.Address, s.Version, s.State, time.Duration(s.AgeSeconds)*time.Second, cmp.Or(s.Owner, "-"))
	}
}

func writeServerPreview(table io.Writer, servers []httpapi.Server) {
	writeServers(table, servers[:min(len(servers), maxPreviewCount)])
	if len(servers) > maxPreviewCount {
		fmt.Fprintf(table, "\"membership list\" shows the other %d.\n", len(servers)-maxPreviewCount)
	}
}

// previewFunc is a LossPreview of the keys under prefix.
type previewFunc func(ctx context.Context, output io.Writer, client *httpapi.Client, prefix keyspace.Prefix) ([]string, error)

// newMembershipLossCommand signs kind for a prefix, which preview describes, or selectionKind for selected servers.
func newMembershipLossCommand(summary string, kind, selectionKind policy.CommandKind, preview previewFunc) *cobra.Command {
	unsigned := &policy.Command{Kind: kind}
	command := NewLossCommand(summary, unsigned, func(ctx context.Context, output io.Writer, client *httpapi.Client) ([]string, error) {
		if unsigned.Selection != nil {
			return previewSelection(ctx, output, client, unsigned)
		}
		return preview(ctx, output, client, unsigned.Prefix)
	})
	addPrefixFlag(command, &unsigned.Prefix)
	addSelectionFlags(command, func() *policy.Selection {
		unsigned.Kind, unsigned.Selection = selectionKind, cmp.Or(unsigned.Selection, &policy.Selection{})
		return unsigned.Selection
	})
	return command
}

func selectServers(servers []httpapi.Server, selection *policy.Selection) []httpapi.Server {
	isSelected := selection.NewMatcher()
	return slices.DeleteFunc(servers, func(server httpapi.Server) bool {
		return !selection.IsEmpty() && !isSelected(identity.Endpoint{ID: server.ID, Address: server.Address})
	})
}

func previewSelection(ctx context.Context, output io.Writer, client *httpapi.Client, unsigned *policy.Command) (losses []string, err error) {
	list, err := client.ListServers(ctx, httpapi.ServerFilter{States: []string{"suspected", "lost"}})
	if err != nil {
		return nil, err
	}
	selected := selectServers(list.Servers, unsigned.Selection)
	fmt.Fprintf(output, "The selection has %d suspected or lost servers. Listed servers are not affected.\n", len(selected))
	writeServerPreview(output, selected)
	if unsigned.Kind == policy.CommandWaiveServers {
		fmt.Fprintln(output, waiverWarning)
	} else {
		fmt.Fprintln(output, declarationWarning)
	}
	for _, server := range selected {
		losses = append(losses, "the server "+server.ID.String())
	}
	return losses, nil
}

// previewServers returns only the suspects as losses, because churn adds lost servers all the time.
func previewServers(ctx context.Context, output io.Writer, client *httpapi.Client, prefix keyspace.Prefix, states ...string) (losses []string, err error) {
	list, err := client.ListServers(ctx, httpapi.ServerFilter{States: states, Prefix: prefix})
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(output, "Prefix %s is %.3g%% of all keys, and has %d %s servers.\n", prefix, math.Ldexp(100, -prefix.Len()), len(list.Servers), strings.Join(states, " or "))
	writeServerPreview(output, list.Servers)
	for _, server := range list.Servers {
		if server.State == "suspected" {
			losses = append(losses, "the suspected server "+server.ID.String())
		}
	}
	return losses, nil
}

func previewDeclareCrashed(ctx context.Context, output io.Writer, client *httpapi.Client, prefix keyspace.Prefix) ([]string, error) {
	losses, err := previewServers(ctx, output, client, prefix, "suspected")
	if err == nil {
		fmt.Fprintln(output, declarationWarning)
	}
	if err == nil && prefix.Len() == 0 {
		fmt.Fprintln(output, "If over two thirds of the servers are silent, those are removed and become suspects.")
	}
	return losses, err
}

// newWaivePreview returns a previewWaive that waits until the process no longer reuses the survey of its last call.
func newWaivePreview() previewFunc {
	var cacheExpiry time.Time
	return func(ctx context.Context, output io.Writer, client *httpapi.Client, prefix keyspace.Prefix) ([]string, error) {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(time.Until(cacheExpiry)):
		}
		losses, err := previewWaive(ctx, output, client, prefix)
		cacheExpiry = time.Now().Add(survey.CacheLifetime)
		return losses, err
	}
}

func previewWaive(ctx context.Context, output io.Writer, client *httpapi.Client, prefix keyspace.Prefix) ([]string, error) {
	losses, err := previewServers(ctx, output, client, prefix, "suspected", "lost")
	if err != nil {
		return nil, err
	}
	result, err := client.GetSurvey(ctx)
	if err != nil {
		return nil, err
	}
	for _, space := range result.Keyspaces {
		cells := slices.DeleteFunc(space.Cells, func(cell survey.Cell) bool {
			cellPrefix, err := keyspace.ParsePrefix(cell.Prefix)
			return err != nil || !cellPrefix.Overlaps(prefix)
		})
		sampledCount := len(cells)
		cells = slices.DeleteFunc(cells, func(cell survey.Cell) bool { return cell.Coverage != survey.Failing })
		fmt.Fprintf(output, "In keyspace v%d, %d of its %d sampled ranges cannot prove absence.\n", space.Keyspace, len(cells), sampledCount)
		for _, cell := range cells {
			losses = append(losses, fmt.Sprintf("the failing range %s of keyspace v%d", cell.Prefix, space.Keyspace))
		}
	}
	if prefix.Len() > 0 {
		fmt.Fprintln(output, "Replicas of its keys can lie outside the prefix; \"membership list\" shows those.")
	}
	fmt.Fprintln(output, waiverWarning)
	return losses, nil
}
