package cli

import (
	"context"
	"fmt"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/identity"
)

func newAddOperatorCommand() *cobra.Command {
	var isOnCall bool
	command := newChangeCommand("add-operator PEER_ID...", "Let keys sign commands", cobra.RangeArgs(1, config.MaxOperatorCount), func(arguments []string) (*config.Change, error) {
		keys, err := parseAll("argument", arguments, identity.ParsePeerID)
		if isOnCall {
			return config.NewRoleChange(config.KeyRoleOnCall, keys...), err
		}
		return config.NewRoleChange(config.KeyRoleOperator, keys...), err
	})
	command.Flags().BoolVar(&isOnCall, "on-call", false, `allow only "membership declare-crashed"`)
	return command
}

func newRemoveOperatorCommand() *cobra.Command {
	var isForced bool
	command := newSigningCommand("remove-operator PEER_ID...", "Revoke the keys of operators or of on-call staff", cobra.RangeArgs(1, config.MaxOperatorCount),
		func(command *cobra.Command, o *operator, arguments []string) error {
			keys, err := parseAll("argument", arguments, identity.ParsePeerID)
			if err != nil {
				return markInvalidInput(err)
			}
			return o.applyChange(command, config.NewRoleChange(config.KeyRoleNone, keys...), func(before *httpapi.Configuration) error {
				known := slices.Concat(before.Operators, before.OnCallKeys, before.RemovedKeys)
				// After a wrong id, the intended key would stay valid. Without operators no coordinator has answered, which the command reports.
				if index := slices.IndexFunc(keys, func(id identity.PeerID) bool { return !slices.Contains(known, id) }); index >= 0 && !isForced && len(before.Operators) > 0 {
					return fmt.Errorf(`peer id %s is neither an operator nor an on-call key; see "network operators", or pass --force for a key that only older network files list`, keys[index])
				}
				return nil
			})
		})
	command.Flags().BoolVar(&isForced, "force", false, "also remove a key that the coordinators no longer list")
	return command
}

// keyList is the output of "network operators".
type keyList struct {
	Operators  []identity.PeerID `json:"operators"`
	OnCallKeys []identity.PeerID `json:"on_call_keys"`
}

func newListOperatorsCommand() *cobra.Command {
	var isJSON bool
	command := NewAPICommand("operators", "List the keys that may sign commands", cobra.NoArgs, func(command *cobra.Command, client *httpapi.Client, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), RequestTimeout)
		defer cancel()
		if _, err := client.GetNetworkStatus(ctx); err != nil { // without coordinators the list lacks the keys of their files
			return err
		}
		configuration, err := client.GetConfiguration(ctx)
		if err != nil {
			return err
		}
		if isJSON {
			return PrintJSON(command, keyList{configuration.Operators, configuration.OnCallKeys})
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "KEY\tROLE")
		for _, id := range configuration.Operators {
			fmt.Fprintf(table, "%s\toperator\n", id)
		}
		for _, id := range configuration.OnCallKeys {
			fmt.Fprintf(table, "%s\ton-call\n", id)
		}
		return table.Flush()
	})
	AddJSONFlag(command, &isJSON)
	return command
}
