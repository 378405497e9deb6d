package cli

import (
	"context"
	"fmt"

	"github.com/ipfs/go-cid"
	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/node"
)

// groupFlag implements pflag.Value. It is "" unless the flag is given.
type groupFlag string

func (g *groupFlag) String() string { return string(*g) }

func (*groupFlag) Type() string { return "name" }

func (g *groupFlag) Set(name string) error {
	if *g != "" {
		return fmt.Errorf("the group is already %q, expected only one", *g)
	}
	*g = groupFlag(name)
	return node.ValidateGroupName(name)
}

// scopeClient returns client for the group, if there is one.
func (g *groupFlag) scopeClient(client *httpapi.Client) *httpapi.Client {
	if *g == "" {
		return client
	}
	return client.InGroup(string(*g))
}

func newProvideGroupsCommand() *cobra.Command {
	return NewAPICommand("groups", "Print the number of ids and the name of each group, one per line", cobra.NoArgs,
		func(command *cobra.Command, client *httpapi.Client, _ []string) error {
			ctx, cancel := watchProcess(command.Context(), client, RequestTimeout)
			defer cancel()
			return client.ListGroups(ctx, command.OutOrStdout())
		})
}

// printGroupWithdrawal prints the result of unprovide --group.
func printGroupWithdrawal(command *cobra.Command, withdrawal httpapi.GroupWithdrawal, isJSON bool) error {
	if withdrawal == (httpapi.GroupWithdrawal{}) {
		command.PrintErrln("warning: the group has no ids; `provide groups` lists the groups")
	}
	if isJSON {
		return PrintJSON(command, withdrawal)
	}
	text := fmt.Sprintf("withdrawn %d, kept for other groups %d", withdrawal.Withdrawn, withdrawal.Kept-withdrawal.Ungrouped)
	if withdrawal.Ungrouped > 0 {
		text += fmt.Sprintf(", kept without a group %d", withdrawal.Ungrouped)
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), text)
	return err
}

// withdrawFromGroup takes one batch out of the group of client. It does not count the ids with isRepeat as kept again.
func withdrawFromGroup(ctx context.Context, client *httpapi.Client, ids []cid.Cid, isRepeat []bool, isAtExpiry bool) (total httpapi.GroupWithdrawal, err error) {
	batches := map[bool][]string{}
	for index, id := range ids {
		batches[isRepeat[index]] = append(batches[isRepeat[index]], id.String())
	}
	if len(batches[false]) > 0 {
		total, err = client.WithdrawFromGroup(ctx, batches[false], isAtExpiry)
	}
	if err == nil && len(batches[true]) > 0 {
		var repeated httpapi.GroupWithdrawal
		repeated, err = client.WithdrawFromGroup(ctx, batches[true], isAtExpiry)
		total.Withdrawn += repeated.Withdrawn
	}
	return total, err
}
