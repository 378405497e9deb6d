package devnet

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/keyspace"
)

// NewCommand returns the "devnet" command. An error that it returns may have an
// ExitCode method, which gives 2 for a usage error.
func NewCommand() *cobra.Command {
	command := &cobra.Command{Use: "devnet", Short: "Run a development network of real processes on loopback"}
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return usageError{err} })
	command.AddCommand(
		newUpCommand(),
		newStatusCommand(),
		newVersionCommand("upgrade", "Restart peers with the new binary, a few at a time", NewVersion),
		newVersionCommand("downgrade", "Hand over version 2 records and restart peers with the old binary", OldVersion),
		newAddCommand(),
		newStopCommand(),
		newStartCommand(),
		newDownCommand(),
	)
	return command
}

// action is the body of a subcommand.
type action func(ctx context.Context, command *cobra.Command, network *Devnet, names []string) error

// newSubcommand returns a subcommand with the flags that all share.
func newSubcommand(usage, summary string, validateArguments cobra.PositionalArgs, run action) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, SilenceUsage: true}
	directory := command.Flags().String("dir", "", "directory of the network (required)")
	readyTimeout := command.Flags().Duration("ready-timeout", DefaultReadyTimeout, "how long to wait for started peers to become ready")
	command.RunE = func(command *cobra.Command, names []string) error {
		if err := validateArguments(command, names); err != nil {
			return usageError{err}
		}
		if *readyTimeout <= 0 {
			return newUsageError("--ready-timeout is %v, expected a positive duration", *readyTimeout)
		}
		network, err := New(*directory, command.ErrOrStderr())
		if err != nil {
			return err
		}
		network.ReadyTimeout = *readyTimeout
		return run(command.Context(), command, network, names)
	}
	return command
}

func newUpCommand() *cobra.Command {
	options := NewOptions()
	command := newSubcommand("up --dir D", "Create a network, or restart its stopped peers, and wait until it is ready", cobra.NoArgs,
		func(ctx context.Context, command *cobra.Command, network *Devnet, _ []string) error {
			if options.IsNewOnly && !command.Flags().Changed("upgraded") {
				options.UpgradedServerShare = 1
			}
			if !command.Flags().Changed("upgraded-clients") {
				options.UpgradedClientShare = options.UpgradedServerShare
			}
			startTime := time.Now()
			isCreated, err := network.Up(ctx, options)
			if err != nil {
				return err
			}
			duration := time.Since(startTime)
			if !isCreated {
				network.printProgress("%s already had a network, which keeps its peers and parameters", network.directory)
			}
			status, err := network.GetStatus(ctx)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "ready in %.1f s\n%s", duration.Seconds(), status.formatSummary())
			return err
		})
	flags := command.Flags()
	flags.IntVar(&options.ServerCount, "servers", options.ServerCount, "number of servers")
	flags.IntVar(&options.ClientCount, "clients", options.ClientCount, "number of clients")
	flags.IntVar(&options.CoordinatorCount, "coordinators", options.CoordinatorCount, "number of coordinators")
	flags.Float64Var(&options.UpgradedServerShare, "upgraded", options.UpgradedServerShare, "share of servers and of clients on the new binary")
	flags.Float64Var(&options.UpgradedClientShare, "upgraded-clients", 0, "share of clients on the new binary (default: --upgraded)")
	flags.DurationVar(&options.RecordLifetime, "record-lifetime", options.RecordLifetime, "how long a record lives unless it is re-announced")
	flags.BoolVar(&options.IsHeld, "hold", false, `stay in the first phase until "migration resume"`)
	flags.BoolVar(&options.IsNewOnly, "new-only", false, "start in new-only; --upgraded then defaults to 1")
	return command
}

func newStatusCommand() *cobra.Command {
	var isJSON bool
	command := newSubcommand("status --dir D", "Show the phase and every process", cobra.NoArgs,
		func(ctx context.Context, command *cobra.Command, network *Devnet, _ []string) error {
			status, err := network.GetStatus(ctx)
			if err != nil {
				return err
			}
			if isJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(status)
			}
			return status.writeTable(command.OutOrStdout())
		})
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

func newVersionCommand(name, summary string, version keyspace.Version) *cobra.Command {
	var share float64
	command := newSubcommand(name+" --dir D (--to SHARE | NAME...)", summary, cobra.ArbitraryArgs,
		func(ctx context.Context, command *cobra.Command, network *Devnet, names []string) error {
			hasShare := command.Flags().Changed("to")
			if hasShare == (len(names) > 0) {
				return newUsageError("%s needs either --to SHARE or peer names", name)
			}
			if hasShare {
				return network.SetUpgradedShare(ctx, version, share)
			}
			return network.SetVersion(ctx, version, names)
		})
	command.Flags().Float64Var(&share, "to", 0, "resulting share of servers and of clients on the new binary")
	return command
}

func newAddCommand() *cobra.Command {
	var serverCount, clientCount int
	var version uint8
	command := newSubcommand("add --dir D", "Add peers, wait until they are ready, and print their names", cobra.NoArgs,
		func(ctx context.Context, command *cobra.Command, network *Devnet, _ []string) error {
			names, err := network.Add(ctx, serverCount, clientCount, keyspace.Version(version))
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), strings.Join(names, "\n"))
			return err
		})
	command.Flags().IntVar(&serverCount, "servers", 0, "number of servers to add")
	command.Flags().IntVar(&clientCount, "clients", 0, "number of clients to add")
	command.Flags().Uint8Var(&version, "version", uint8(NewVersion), "software version of the added peers: 1 or 2")
	return command
}

func newStopCommand() *cobra.Command {
	var shouldKill bool
	command := newSubcommand("stop --dir D NAME...", "Stop peers; a server first hands its records to its successors", cobra.MinimumNArgs(1),
		func(ctx context.Context, _ *cobra.Command, network *Devnet, names []string) error {
			if shouldKill {
				return network.Stop(ctx, names, StopKill)
			}
			return network.Stop(ctx, names, StopWithHandoff)
		})
	command.Flags().BoolVar(&shouldKill, "kill", false, "send SIGKILL instead, as in a crash")
	return command
}

func newStartCommand() *cobra.Command {
	return newSubcommand("start --dir D NAME...", "Start stopped peers and wait until they are ready", cobra.MinimumNArgs(1),
		func(ctx context.Context, _ *cobra.Command, network *Devnet, names []string) error {
			return network.Start(ctx, names)
		})
}

func newDownCommand() *cobra.Command {
	return newSubcommand("down --dir D", "Stop every process and keep the data", cobra.NoArgs,
		func(ctx context.Context, _ *cobra.Command, network *Devnet, _ []string) error {
			return network.Down(ctx)
		})
}
