package cli

import (
	"fmt"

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
	_, err := fmt.Fprintf(command.OutOrStdout(), "withdrawn %d, kept for other groups %d\n", withdrawal.Withdrawn, withdrawal.Kept)
	return err
}
