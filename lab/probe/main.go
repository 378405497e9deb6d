// Command probe loads and observes a running network through its HTTP APIs, on
// any number of machines, and writes histories for "wayfern-lab check".
package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	var options sessionOptions
	root := &cobra.Command{Use: "probe", Short: "Load and observe a running Wayfern network", SilenceUsage: true}
	flags := root.PersistentFlags()
	flags.StringVar(&options.peersPath, "peers", "", `peer list, in the format of "wayfern devnet status --json"`)
	flags.StringVar(&options.networkPath, "network", "", "network file")
	flags.StringVar(&options.outputPath, "output", "", "history file to create")
	flags.Int64Var(&options.originSeconds, "origin", 0, "start of the run as Unix time, equal on all machines")
	flags.DurationVar(&options.timeout, "timeout", 10*time.Second, "timeout of each announce and lookup")
	flags.DurationVar(&options.uncertainty, "clock-uncertainty", 100*time.Millisecond, "largest difference between the clocks of two machines")
	flags.DurationVar(&options.recoveryAllowance, "recovery-allowance", time.Minute, "time after a fault that counts as inside it")
	for _, name := range []string{"peers", "network", "output", "origin"} {
		cobra.CheckErr(root.MarkPersistentFlagRequired(name))
	}
	addCommand := func(usage, summary string, arguments cobra.PositionalArgs, run func(*cobra.Command, *session, []string) error) *cobra.Command {
		command := &cobra.Command{Use: usage, Short: summary, Args: arguments, RunE: func(command *cobra.Command, arguments []string) error {
			s, err := openSession(options)
			if err != nil {
				return err
			}
			return errors.Join(run(command, s, arguments), s.writer.Close())
		}}
		root.AddCommand(command)
		return command
	}

	var load loadOptions
	flags = addCommand("load NAME...", "Announce and look up through peers of this machine until SIGTERM", cobra.MinimumNArgs(1),
		func(command *cobra.Command, s *session, names []string) error {
			return s.runLoad(command.Context(), names, load)
		}).Flags()
	flags.DurationVar(&load.announceInterval, "announce-interval", time.Second, "time between the announces of each peer, equal on all machines")
	flags.DurationVar(&load.lookupInterval, "lookup-interval", 200*time.Millisecond, "time between the lookups of each peer")
	flags.Float64Var(&load.absentShare, "absent-share", 0.3, "share of lookups for content that nobody announces")
	flags.BoolVar(&load.shouldWithdraw, "withdraw", false, "withdraw each STORED record, so that its provider cannot restore a lost one")

	addCommand("watch", "Record restarts, adoption, policies, phase commands and holds until SIGTERM", cobra.NoArgs,
		func(command *cobra.Command, s *session, _ []string) error {
			s.watchNetwork(command.Context())
			return nil
		})

	var readerNames []string
	addCommand("verify HISTORY...", "Look up every record that was reported STORED; fail unless all are found", cobra.MinimumNArgs(1),
		func(command *cobra.Command, s *session, paths []string) error {
			return s.verifyRecords(command.Context(), paths, readerNames, command.OutOrStdout())
		}).Flags().StringSliceVar(&readerNames, "readers", nil, "names of the peers that share the lookups")
	return root
}
