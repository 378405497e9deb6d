package cli

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/policy"
)

// NewLossCommand is NewOperatorCommand for a command that gives up records.
// Without --yes, it has preview write which, and asks first.
func NewLossCommand(summary string, unsigned *policy.Command, preview func(context.Context, io.Writer, *httpapi.Client) error) *cobra.Command {
	var isConfirmed bool
	command := newSigningCommand(unsigned.Kind.String(), summary, cobra.NoArgs, func(command *cobra.Command, o *operator, _ []string) error {
		if !isConfirmed {
			ctx, cancel := context.WithTimeout(command.Context(), 2*RequestTimeout)
			defer cancel()
			table := tabwriter.NewWriter(command.ErrOrStderr(), 0, 0, 2, ' ', 0)
			if err := cmp.Or(preview(ctx, table, o.client), table.Flush()); err != nil {
				return err
			}
			if err := askForConfirmation(command); err != nil {
				return err
			}
		}
		return o.executeAndReport(command, *unsigned)
	})
	command.Flags().BoolVarP(&isConfirmed, "yes", "y", false, "do not show what is given up, and do not ask")
	return command
}

// askForConfirmation reads no answer from a file or a pipe, which may be the script that runs the command.
func askForConfirmation(command *cobra.Command) error {
	answers := make(chan string, 1)
	if file, isFile := command.InOrStdin().(*os.File); isFile && !isTerminal(file) {
		close(answers)
	} else {
		command.PrintErr("This cannot be undone. Type yes to continue: ")
		go func() {
			answer, err := bufio.NewReader(command.InOrStdin()).ReadString('\n')
			if err != nil { // the input has not ended the prompt's line
				command.PrintErrln()
			}
			answers <- answer
		}()
	}
	select {
	case <-command.Context().Done():
		return command.Context().Err()
	case answer := <-answers:
		if !strings.EqualFold(strings.TrimSpace(answer), "yes") {
			return newExitError(ExitUsage, "not confirmed, so nothing has changed; a script passes --yes")
		}
		return nil
	}
}
