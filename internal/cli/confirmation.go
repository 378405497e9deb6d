package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/policy"
)

// LossPreview writes what a command would give up. It returns a name for each loss that needs a confirmation.
type LossPreview func(context.Context, io.Writer, *httpapi.Client) (losses []string, err error)

// NewLossCommand is NewOperatorCommand for a command that gives up records.
// Without --yes, it has preview write which, and asks first.
func NewLossCommand(summary string, unsigned *policy.Command, preview LossPreview) *cobra.Command {
	var isConfirmed bool
	command := newSigningCommand(unsigned.Kind.String(), summary, cobra.NoArgs, func(command *cobra.Command, o *operator, _ []string) error {
		if !isConfirmed {
			if err := confirmLosses(command, o.client, preview); err != nil {
				return err
			}
		}
		if unsigned.Kind == policy.CommandWaive && unsigned.Prefix.Len() == 0 {
			return o.waiveAllKeys(command, *unsigned)
		}
		return o.executeAndReport(command, *unsigned)
	})
	command.Flags().BoolVarP(&isConfirmed, "yes", "y", false, "do not show what is given up, and do not ask")
	return command
}

// waiveAllKeys also declares the suspects crashed, because their holds protect only records that the waiver
// gives up. That takes commands of its own: logs have earlier waivers, which must replay with the same effect.
func (o *operator) waiveAllKeys(command *cobra.Command, waiver policy.Command) error {
	ctx, cancel := context.WithTimeout(command.Context(), RequestTimeout)
	defer cancel()
	suspects, err := o.client.ListServers(ctx, httpapi.ServerFilter{States: []string{"suspected"}})
	if err != nil {
		return err
	}
	if err := o.executeAndReport(command, waiver); err != nil {
		return err
	}
	for servers := range slices.Chunk(suspects.Servers, policy.MaxSelectionLength) {
		selection := &policy.Selection{}
		for _, server := range servers {
			selection.Servers = append(selection.Servers, server.ID)
		}
		if _, err := o.execute(command.Context(), policy.Command{Kind: policy.CommandDeclareServersCrashed, Selection: selection}); err != nil {
			return fmt.Errorf("declare %d suspects crashed; repeating the command is safe: %w", len(servers), err)
		}
	}
	return nil
}

// confirmLosses repeats preview after the answer, because the prompt has no timeout.
func confirmLosses(command *cobra.Command, client *httpapi.Client, preview LossPreview) error {
	listLosses := func(output io.Writer) ([]string, error) {
		ctx, cancel := context.WithTimeout(command.Context(), 2*RequestTimeout)
		defer cancel()
		return preview(ctx, output, client)
	}
	table := tabwriter.NewWriter(command.ErrOrStderr(), 0, 0, 2, ' ', 0)
	confirmedLosses, err := listLosses(table)
	if err := cmp.Or(err, table.Flush()); err != nil {
		return err
	}
	if err := askForConfirmation(command); err != nil {
		return err
	}
	losses, err := listLosses(io.Discard)
	if err != nil {
		return err
	}
	slices.Sort(confirmedLosses)
	for _, loss := range losses {
		if _, isConfirmed := slices.BinarySearch(confirmedLosses, loss); !isConfirmed {
			return newExitError(ExitUsage, "%s was not in the preview, so nothing has changed; repeat the command", loss)
		}
	}
	return nil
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
