package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coordinator"
	"github.com/wayfern/wayfern/internal/httpapi"
)

func newRebuildCommand() *cobra.Command {
	var request coordinator.RebuildRequest
	var isConfirmed bool
	command := newSigningCommand("rebuild [LOST_PEER_ID=PEER_ID@HOST:PORT...]", "Rebuild the coordinators from a survivor, after the loss of a majority", cobra.ArbitraryArgs,
		func(command *cobra.Command, o *operator, arguments []string) (err error) {
			if request.Replacements, err = parseAll("argument", arguments, parseRebuildReplacement); err != nil {
				return markInvalidInput(err)
			}
			return o.rebuild(command, request, isConfirmed)
		})
	command.Long = `Rebuild the coordinators from a survivor, after the loss of a majority.

Call the API of the survivor. Each argument gives a lost coordinator another key or
address; the others keep theirs. Start the lost ones with empty or old disks, before or
after the command. Stored records stay findable. Absent content is UNAVAILABLE for one
horizon, or until "membership waive".`
	command.Flags().BoolVar(&request.IgnoresSilentServers, "ignore-silent-servers", false, "rebuild although a third of the servers are silent; no lost coordinator may be running")
	command.Flags().BoolVarP(&isConfirmed, "yes", "y", false, "do not ask")
	return command
}

func parseRebuildReplacement(text string) (config.Replacement, error) {
	replaced, endpoint, hasSeparator := strings.Cut(text, "=")
	if !hasSeparator {
		return config.Replacement{}, fmt.Errorf("%q must have the form LOST_PEER_ID=PEER_ID@HOST:PORT", text)
	}
	change, err := parseReplacement([]string{replaced, endpoint})
	return config.Replacement{Replaced: change.Replaced, Coordinator: *change.Replacement}, err
}

func (o *operator) rebuild(command *cobra.Command, request coordinator.RebuildRequest, isConfirmed bool) error {
	ctx, cancel := context.WithTimeout(command.Context(), RequestTimeout)
	defer cancel()
	status, err := o.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	plan, err := o.client.PlanRebuild(ctx, request)
	if err != nil {
		return err
	}
	var revision config.Revision
	if err := codec.Decode(plan.Revision, &revision); err != nil {
		return fmt.Errorf("decode the planned revision: %w", err)
	}
	command.PrintErrf("%d of %d coordinators are ready. %d servers have answered, and %d listed ones are silent.\nThe network continues in %s, held, with these coordinators:\n",
		plan.ReadyCoordinatorCount, len(revision.Coordinators), plan.AnsweredServerCount, plan.SilentServerCount, cmp.Or(plan.Policy.Extension, "its first phase"))
	for _, listed := range revision.Coordinators {
		command.PrintErrf("  %s\n", listed)
	}
	command.PrintErrln("All but this one discard their logs. Revocations that this one has missed are lost.")
	if !isConfirmed {
		if err := askForConfirmation(command); err != nil {
			return err
		}
	}
	revision.Authorize(status.NetworkID, o.key)
	ctx, cancel = context.WithTimeout(command.Context(), RequestTimeout)
	defer cancel()
	if err := o.client.Rebuild(ctx, &revision); err != nil {
		if failure, isResponse := errors.AsType[*httpapi.Error](err); isResponse && failure.StatusCode != http.StatusServiceUnavailable {
			return err
		}
		return newExitError(ExitUnavailable, "the rebuild may or may not have happened; repeating the command is safe: %w", err)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "revision %d is in force. Start the other coordinators, and give those with new keys the file of \"network show\".\n"+
		"Once the servers have rejoined, \"membership waive\" restores NOT_FOUND, and \"migration resume\" the phase steps.\n", revision.Sequence)
	return err
}
