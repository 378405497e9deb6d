package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/policy"
)

// revisionTimeout is far above the two epochs that a revision takes.
const revisionTimeout = time.Minute

func newNetworkCommand() *cobra.Command {
	command := &cobra.Command{Use: "network", Short: "Show or change the configuration of a running network"}
	command.AddCommand(
		newNetworkShowCommand(),
		newChangeCommand("set KEY=VALUE...", "Change parameters on every peer", cobra.MinimumNArgs(1), parseParameterChange),
		newChangeCommand("replace-coordinator OLD_PEER_ID PEER_ID@HOST:PORT", "Give a coordinator another key or address", cobra.ExactArgs(2), parseReplacement),
		newChangeCommand("add-coordinators PEER_ID@HOST:PORT...", "Add coordinators; start them first", cobra.MinimumNArgs(1), parseAddition),
		newChangeCommand("remove-coordinator PEER_ID", "Remove the last coordinator", cobra.ExactArgs(1), parseRemoval),
		newListOperatorsCommand(), newAddOperatorCommand(), newRemoveOperatorCommand(), newRebuildCommand(),
	)
	return command
}

func newNetworkShowCommand() *cobra.Command {
	var isJSON bool
	command := NewAPICommand("show", "Print the configuration in force, as a network file", cobra.NoArgs,
		func(command *cobra.Command, client *httpapi.Client, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), RequestTimeout)
			defer cancel()
			configuration, err := client.GetConfiguration(ctx)
			switch {
			case err != nil:
				return err
			case configuration.Revision == 0:
				return newExitError(ExitUnavailable, "the process has no signed configuration yet; see its status")
			case isJSON:
				return PrintJSON(command, configuration)
			}
			if configuration.Operators != nil && len(configuration.Operators) == 0 {
				command.PrintErrln("warning: no coordinator has named an operator, so the file has none; add them before you give it to a coordinator")
			}
			_, err = fmt.Fprint(command.OutOrStdout(), configuration.File)
			return err
		})
	AddJSONFlag(command, &isJSON)
	return command
}

func parseParameterChange(arguments []string) (*config.Change, error) {
	parameters, err := parseAll("argument", arguments, config.ParseParameter)
	return &config.Change{Parameters: parameters}, err
}

func parseReplacement(arguments []string) (*config.Change, error) {
	replaced, replacedErr := identity.ParsePeerID(arguments[0])
	replacement, err := config.ParseNamedEndpoint(arguments[1])
	return &config.Change{Replaced: replaced, Replacement: &replacement}, errors.Join(replacedErr, err)
}

func parseAddition(arguments []string) (*config.Change, error) {
	coordinators, err := parseAll("argument", arguments, config.ParseNamedEndpoint)
	return config.NewAddition(coordinators...), err
}

func parseRemoval(arguments []string) (*config.Change, error) {
	id, err := identity.ParsePeerID(arguments[0])
	return config.NewRemoval(id), err
}

// newChangeCommand returns a command that ends once its change is in force.
func newChangeCommand(usage, summary string, checkArguments cobra.PositionalArgs, parse func([]string) (*config.Change, error)) *cobra.Command {
	return newSigningCommand(usage, summary, checkArguments, func(command *cobra.Command, o *operator, arguments []string) error {
		change, err := parse(arguments)
		if err != nil {
			return markInvalidInput(err)
		}
		return o.applyChange(command, change, func(*httpapi.Configuration) error { return nil })
	})
}

// applyChange signs change, unless checkBefore refuses the present configuration.
func (o *operator) applyChange(command *cobra.Command, change *config.Change, checkBefore func(*httpapi.Configuration) error) error {
	ctx, cancel := context.WithTimeout(command.Context(), revisionTimeout)
	defer cancel()
	before, err := o.client.GetConfiguration(ctx)
	if err != nil {
		return err
	}
	if err := checkBefore(&before); err != nil {
		return err
	}
	if _, err := o.execute(ctx, policy.Command{Kind: policy.CommandConfigure, Change: change}); err != nil {
		return err
	}
	after := before
	for ; err == nil && (after.Revision <= before.Revision || !change.IsInForce(after.Coordinators, after.Parameters, after.Operators, after.OnCallKeys)); after, err = o.client.GetConfiguration(ctx) {
		time.Sleep(readyPollInterval)
	}
	if err != nil {
		return fmt.Errorf(`the change was not seen in force; it lapses unless the coordinators sign it within two membership leases, so check "network show" and repeat it if needed: %w`, err)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "revision %d is in force: %s\n", after.Revision, change)
	return err
}
