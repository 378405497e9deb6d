package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/policy"
)

// operator signs commands and has a running process relay them. The key stays in this process.
type operator struct {
	client *httpapi.Client
	key    identity.Key
}

// execute returns the sequence of the committed command.
func (o *operator) execute(ctx context.Context, command policy.Command) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	status, err := o.client.GetStatus(ctx)
	if err != nil {
		return 0, err
	}
	network, err := o.client.GetNetworkStatus(ctx)
	if err != nil {
		return 0, err
	}
	command.Sequence = network.CommandSequence + 1
	command.Sign(status.NetworkID, o.key)
	return command.Sequence, o.submitCommand(ctx, command)
}

// submitCommand repeats command while no coordinator answers. Coordinators run it at most once.
func (o *operator) submitCommand(ctx context.Context, command policy.Command) error {
	for {
		err := o.client.ExecuteCommand(ctx, command)
		failure, isResponse := errors.AsType[*httpapi.Error](err)
		switch {
		case err == nil, isResponse && failure.StatusCode != http.StatusServiceUnavailable:
			return err
		case !isResponse:
			return newExitError(ExitUnavailable, "command %d may or may not be committed; check its effect before you repeat it: %w", command.Sequence, err)
		}
		time.Sleep(probeInterval)
	}
}

// executeAndReport prints that the command is committed.
func (o *operator) executeAndReport(command *cobra.Command, unsigned policy.Command) error {
	sequence, err := o.execute(command.Context(), unsigned)
	if err == nil {
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s: committed as command %d\n", command.Name(), sequence)
	}
	return err
}

// newSigningCommand returns a command that needs an operator's key.
func newSigningCommand(usage, summary string, checkArguments cobra.PositionalArgs, run func(*cobra.Command, *operator, []string) error) *cobra.Command {
	var keyPath string
	command := NewAPICommand(usage+" --operator-key FILE", summary, checkArguments,
		func(command *cobra.Command, client *httpapi.Client, arguments []string) error {
			if keyPath == "" {
				return markInvalidInput(errors.New("--operator-key is required"))
			}
			key, err := loadSecret(command, keyPath, config.LoadKey)
			if err != nil {
				return err
			}
			return run(command, &operator{client, key}, arguments)
		})
	command.Flags().StringVar(&keyPath, "operator-key", "", "private key `file` of an operator (required)")
	return command
}

// NewOperatorCommand returns a command that signs *unsigned with an operator key and has it committed.
func NewOperatorCommand(name, summary string, unsigned *policy.Command) *cobra.Command {
	return newSigningCommand(name, summary, cobra.NoArgs, func(command *cobra.Command, o *operator, _ []string) error {
		return o.executeAndReport(command, *unsigned)
	})
}
