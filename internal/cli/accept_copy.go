package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/node"
)

func newAcceptCopyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-copy --data-dir D",
		Short: "Make a moved data directory count as the original, before its first start",
		Long: `Make a moved data directory count as the original, before its first start.

A start treats a copied directory as a backup, which may lack confirmed writes.
Use this command only if the original was stopped before the copy, and never
runs again. With an older copy, it can lose writes and cause wrong answers.`,
		Args: cobra.NoArgs,
	}
	flags := addDataDirectoryFlag(command).addSourceFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		key, network, _, err := flags.getSources().Load()
		if err != nil {
			return markInvalidInput(err)
		}
		if err := node.AcceptCopy(flags.path, key.ID(), network.ID); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s now counts as the original of peer %s\n", flags.path, key.ID())
		return err
	}
	return command
}
