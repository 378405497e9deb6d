// Package migrationcli implements the commands that only the new binary has.
package migrationcli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	software "github.com/wayfern/wayfern/internal/software/v2"
)

// NewProgram returns the new binary.
func NewProgram() cli.Program {
	return cli.Program{
		Name: "wayfern", Software: software.NewSoftware(), Commands: newCommands(),
		NewGovernor: migration.NewGovernor, GovernorCollector: collector{}, StatusPanel: statusPanel,
	}
}

// newCommands returns the "migration" and "prepare-downgrade" commands.
func newCommands() []*cobra.Command {
	group := &cobra.Command{Use: "migration", Short: "Show or control the phase of the network"}
	group.AddCommand(
		newStatusCommand(),
		cli.NewBlockersCommand(),
		cli.NewOperatorCommand("hold", "Stop automatic phase steps", &policy.Command{Kind: policy.CommandHold}),
		cli.NewOperatorCommand("resume", "Allow automatic phase steps again", &policy.Command{Kind: policy.CommandResume}),
		cli.NewOperatorCommand("step-back", "Return to the previous phase", &policy.Command{Kind: policy.CommandStepBack}),
		newResumeOldWritesCommand(),
		newWaiveProviderCommand(),
	)
	return []*cobra.Command{group, newPrepareDowngradeCommand()}
}

// disclosure says what resume-v1-writes costs.
const disclosure = `Every provider then sends the multihash of everything that it provides to the v1
servers, which store it in plain form. That includes all content announced while v1
writes were stopped. It cannot be undone`

func newResumeOldWritesCommand() *cobra.Command {
	command := cli.NewOperatorCommand("resume-v1-writes", "Have providers write version 1 again after a step back, which discloses their multihashes",
		&policy.Command{Kind: policy.CommandResumeOldWrites})
	command.Long = "Have providers write version 1 again after a step back from new-only.\n\n" + disclosure + "."
	isAccepted := command.Flags().Bool("disclose-multihashes", false, "accept that servers learn every provided multihash (required)")
	command.PreRunE = func(*cobra.Command, []string) error {
		if !*isAccepted {
			return errors.New("--disclose-multihashes is required. " + disclosure)
		}
		return nil
	}
	return command
}

func newWaiveProviderCommand() *cobra.Command {
	unsigned := &policy.Command{Kind: policy.CommandWaiveProvider}
	command := cli.NewLossCommand("Let version 2 become complete without a provider's records", unsigned, func(ctx context.Context, output io.Writer, client *httpapi.Client) ([]string, error) {
		status, _, err := fetchStatus(ctx, client)
		if err == nil {
			_, err = fmt.Fprint(output, status.FormatWaiver(unsigned.Provider))
		}
		return nil, err // the command itself names the provider
	})
	command.Long = `Let a keyspace become complete without the records of a provider that the status names
as blocking. Readers will then get "not found" for those of its records that it lacks.`
	command.Flags().Func("provider", "`PEER_ID` of the provider (required)", func(text string) (err error) {
		if unsigned.Provider != (identity.PeerID{}) {
			return errors.New("one command waives one provider")
		}
		unsigned.Provider, err = identity.ParsePeerID(text)
		return err
	})
	_ = command.MarkFlagRequired("provider") // The flag exists.
	return command
}

// fetchStatus returns the leader's status of the migration, and its JSON.
func fetchStatus(ctx context.Context, client *httpapi.Client) (*migration.Status, json.RawMessage, error) {
	network, err := client.GetNetworkStatus(ctx)
	if err != nil {
		return nil, nil, err
	}
	if len(network.Governor) == 0 {
		return nil, nil, errors.New("the leading coordinator runs wayfern-v1, which does not change phases; upgrade the coordinators")
	}
	status := &migration.Status{}
	if err := json.Unmarshal(network.Governor, status); err != nil {
		return nil, nil, fmt.Errorf("decode the migration status: %w", err)
	}
	return status, network.Governor, nil
}

func newStatusCommand() *cobra.Command {
	var isJSON bool
	command := cli.NewAPICommand("status", "Show the phase, the adoption and what the next step waits for", cobra.NoArgs,
		func(command *cobra.Command, client *httpapi.Client, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), cli.RequestTimeout)
			defer cancel()
			status, encoded, err := fetchStatus(ctx, client)
			if err != nil {
				return err
			}
			if isJSON {
				return cli.PrintJSON(command, encoded)
			}
			_, err = fmt.Fprint(command.OutOrStdout(), status.Format())
			return err
		})
	cli.AddJSONFlag(command, &isJSON)
	return command
}

func newPrepareDowngradeCommand() *cobra.Command {
	timeout := httpapi.DefaultDowngradeTimeout
	command := cli.NewAPICommand("prepare-downgrade", "Hand off a server's version 2 records before wayfern-v1 takes over", cobra.NoArgs,
		func(command *cobra.Command, client *httpapi.Client, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), timeout+cli.RequestTimeout)
			defer cancel()
			if err := client.PrepareDowngrade(ctx, timeout); err != nil {
				return fmt.Errorf("do not downgrade this peer: %w", err)
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), "ready to downgrade: stop this process, then start wayfern-v1 on its data directory")
			return err
		})
	cli.AddTimeoutFlag(command, &timeout, "how long to wait until other servers have the records")
	return command
}
