package main

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/runner"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/lab/world"
)

// simulatedPeerSize is about the heap of a simulated server, with its garbage.
const simulatedPeerSize = 1 << 20

type runFlags struct {
	isJSON, isSimulated, hasTimeline bool
	isControl, recordsProgress       bool
	seed                             uint64
	scale                            float64
	historyPath                      string
	fleet                            fleet.Options
	machines                         shareFlags
}

func newRunCommand() *cobra.Command {
	var flags runFlags
	command := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Run a scenario; exit 0 only if every promise and target held",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runScenario(command, arguments[0], &flags)
		},
	}
	cli.AddJSONFlag(command, &flags.isJSON)
	set := command.Flags()
	set.BoolVar(&flags.isSimulated, "simulate", false, "run in virtual time instead of on real sockets and disks")
	set.BoolVar(&flags.isControl, "control", false, "skip the timeline's faults, and keep its churn and load")
	addTimelineFlag(command, &flags.hasTimeline)
	set.BoolVar(&flags.recordsProgress, "record-progress", false, "poll every peer's state, for the command time-table")
	set.Uint64Var(&flags.seed, "seed", 0, "replace the scenario's seed")
	set.Float64Var(&flags.scale, "scale", 1, "multiply the peers, records and lookup rates by `FACTOR`")
	set.StringVar(&flags.historyPath, "history", "", "write the history to `FILE`, compressed if it ends in .gz")
	addFleetFlags(command, &flags.fleet, runtime.GOMAXPROCS(0))
	set.BoolVar(&flags.fleet.IsVerbose, "verbose", false, "print the logs of all nodes, the coordinators' counts and the reason of each UNAVAILABLE")
	flags.machines.addTo(command)
	command.MarkFlagsMutuallyExclusive("simulate", "processes")
	command.MarkFlagsMutuallyExclusive("simulate", "dir")
	return command
}

func addFleetFlags(command *cobra.Command, options *fleet.Options, defaultProcessCount int) {
	set := command.Flags()
	set.IntVar(&options.ProcessCount, "processes", defaultProcessCount, "worker processes that share the peers; 0 gives each peer its own")
	set.StringVar(&options.ParentDirectory, "dir", "", "create the temporary disks of the peers in `DIRECTORY`")
}

func validateFleetFlags(options fleet.Options) error {
	if options.ProcessCount < 0 {
		return inputError{fmt.Errorf("--processes is %d, expected 0 or more", options.ProcessCount)}
	}
	return nil
}

func runScenario(command *cobra.Command, path string, flags *runFlags) error {
	s, err := scenario.Load(path)
	if err != nil {
		return inputError{err}
	}
	if len(s.Stages) > 0 {
		return inputError{fmt.Errorf("%s has stages, which only the command compare runs", path)}
	}
	if err := validateFleetFlags(flags.fleet); err != nil {
		return err
	}
	if command.Flags().Changed("seed") {
		s.Seed = flags.seed
	}
	if !(flags.scale > 0) {
		return inputError{fmt.Errorf("--scale is %g, expected more than 0", flags.scale)}
	}
	s.Scale(flags.scale)
	if err := s.Validate(); err != nil {
		return inputError{fmt.Errorf("with --scale %g: %w", flags.scale, err)}
	}
	options := newRunOptions(command, flags)
	if len(flags.machines.hosts) > 0 {
		if options.Share, flags.fleet.Placement, err = flags.machines.resolve(command.Context(), s); err != nil {
			return inputError{err}
		}
		if flags.historyPath == "" {
			return inputError{errors.New("--hosts needs --history, since only the merged histories can be checked")}
		}
	}
	var writer *history.Writer
	if flags.historyPath != "" {
		if writer, err = history.CreateFile(flags.historyPath); err != nil {
			return inputError{err}
		}
	}
	result, events, err := runner.Run(command.Context(), s, options)
	if writer != nil {
		for _, event := range events {
			writer.Record(event)
		}
		err = errors.Join(err, writer.Close())
	}
	if err != nil {
		return err
	}
	if options.Share != nil {
		for _, warning := range result.Warnings {
			command.PrintErrln("Warning:", warning)
		}
		command.PrintErrf("Wrote %d events. Pass the histories of all machines to `wayfern-lab check`.\n", len(events))
		return nil
	}
	if flags.hasTimeline {
		command.PrintErrln(result.Check.Timeline)
	}
	return printReport(command, result, flags.isJSON, result.Passed)
}

func newRunOptions(command *cobra.Command, flags *runFlags) runner.Options {
	printLine := func(line string) { command.PrintErrln(line) }
	options := runner.Options{OnProgress: printLine, IsControl: flags.isControl, RecordsProgress: flags.recordsProgress}
	var logger *slog.Logger
	if flags.fleet.IsVerbose {
		options.OnDetail, logger = printLine, slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	options.NewWorld = func(worldConfig world.Config) (world.World, error) {
		if flags.isSimulated {
			setGCPercent(200)
			simulation.AdviseHugePages(worldConfig.PeerCount * simulatedPeerSize)
			return simulation.NewWorld(worldConfig, logger), nil
		}
		return fleet.NewWorld(worldConfig, flags.fleet)
	}
	return options
}
