package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
)

// NewOperatorCommand returns a command that signs *unsigned with an operator key
// and has a running process relay it. The key stays in this process.
func NewOperatorCommand(name, summary string, unsigned *policy.Command) *cobra.Command {
	var keyPath string
	command := NewAPICommand(name+" --operator-key FILE", summary, cobra.NoArgs,
		func(command *cobra.Command, client *httpapi.Client, _ []string) error {
			if keyPath == "" {
				return markInvalidInput(errors.New("--operator-key is required"))
			}
			key, err := loadSecret(command, keyPath, config.LoadKey)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), RequestTimeout)
			defer cancel()
			status, err := client.GetStatus(ctx)
			if err != nil {
				return err
			}
			network, err := client.GetNetworkStatus(ctx)
			if err != nil {
				return err
			}
			signed := *unsigned
			signed.Sequence = network.CommandSequence + 1
			signed.Sign(status.NetworkID, key)
			if err := client.ExecuteCommand(ctx, signed); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s: committed as command %d\n", name, signed.Sequence)
			return err
		})
	command.Flags().StringVar(&keyPath, "operator-key", "", "private key `file` of an operator in the network file (required)")
	return command
}

func newMembershipCommand() *cobra.Command {
	command := &cobra.Command{Use: "membership", Short: "Resolve a suspected split or a loss of servers"}
	command.AddCommand(
		newPrefixCommand("declare-crashed", "Declare that the servers lost in a suspected split have crashed", policy.CommandDeclareCrashed),
		newPrefixCommand("waive", "Give up the records of key ranges that have lost too many holders", policy.CommandWaive),
	)
	return command
}

func newPrefixCommand(name, summary string, kind policy.CommandKind) *cobra.Command {
	unsigned := &policy.Command{Kind: kind}
	command := NewOperatorCommand(name, summary, unsigned)
	command.Flags().Func("prefix", "apply only to positions that start with these `BITS` (default: the whole keyspace)", func(text string) (err error) {
		if text == "" { // an unset shell variable must not select the whole keyspace
			return errors.New(`expected binary digits, or "*" for the whole keyspace`)
		}
		unsigned.Prefix, err = keyspace.ParsePrefix(text)
		return err
	})
	return command
}
