package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/lab/compare"
	"github.com/wayfern/wayfern/lab/compare/cdf"
	"github.com/wayfern/wayfern/lab/scenario"
)

const (
	peerWorkerName = "wayfern-kaddht"
	// peerModulePath is relative to the root of the repository.
	peerModulePath = "lab/kaddht"
	// coresPerWorker lets one busy gateway use several cores.
	coresPerWorker = 4

	// The values of --system.
	bothSystems, wayfernSystem, peerSystem = "both", "wayfern", "kad-dht"
)

type compareFlags struct {
	isJSON                 bool
	seed                   uint64
	recordPath, replayPath string
	system, plotPath       string
	stageNames             []string
	idCount                int
	options                compare.Options
}

func newCompareCommand() *cobra.Command {
	var flags compareFlags
	command := &cobra.Command{
		Use:   "compare (SCENARIO | --replay FILE)",
		Short: "Run a scenario on Wayfern and then on go-libp2p-kad-dht; exit 0 only if every promise held",
		Args: func(command *cobra.Command, arguments []string) error {
			if flags.replayPath != "" {
				return cobra.ExactArgs(0)(command, arguments)
			}
			return cobra.ExactArgs(1)(command, arguments)
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			return runComparison(command, arguments, &flags)
		},
	}
	cli.AddJSONFlag(command, &flags.isJSON)
	set := command.Flags()
	set.Uint64Var(&flags.seed, "seed", 0, "replace the scenario's seed")
	set.StringVar(&flags.recordPath, "record", "", "run only Wayfern, and write the run to `FILE`")
	set.StringVar(&flags.replayPath, "replay", "", "run only go-libp2p-kad-dht, and compare it with the run in `FILE`")
	set.StringVar(&flags.system, "system", bothSystems, "run only `NAME`: wayfern, or for a scenario with stages kad-dht")
	set.BoolVar(&flags.options.IsSimulated, "simulate", false, "run only Wayfern, in virtual time")
	set.StringVar(&flags.plotPath, "plot", "", "write the distributions of latency to `FILE`, as SVG")
	set.StringSliceVar(&flags.stageNames, "stages", nil, "run only the stages with these `NAMES`")
	set.IntVar(&flags.idCount, "ids", 0, "scale the ids of all stages down, so that none announces more than `COUNT`")
	addFleetFlags(command, &flags.options.Fleet, max(1, runtime.GOMAXPROCS(0)/coresPerWorker))
	command.MarkFlagsMutuallyExclusive("replay", "record", "system", "simulate")
	command.MarkFlagsMutuallyExclusive("record", "plot")
	command.MarkFlagsMutuallyExclusive("replay", "seed")
	return command
}

func runComparison(command *cobra.Command, arguments []string, flags *compareFlags) error {
	if err := validateFleetFlags(flags.options.Fleet); err != nil {
		return err
	}
	recording, err := readComparisonInput(arguments, flags.replayPath)
	if err != nil {
		return inputError{err}
	}
	if command.Flags().Changed("seed") {
		recording.Scenario.Seed = flags.seed
	}
	if err := checkCompareFlags(command, flags.system, len(recording.Scenario.Stages) > 0); err != nil {
		return inputError{err}
	}
	if err := compare.Narrow(recording.Scenario, flags.stageNames, flags.idCount); err != nil {
		return inputError{err}
	}
	options := flags.options
	if flags.recordPath == "" && flags.system != wayfernSystem && !options.IsSimulated {
		workerPath, err := findPeerWorker(command)
		if err != nil {
			return err
		}
		options.PeerWorkerCommand = []string{workerPath}
	}
	if flags.replayPath == "" && flags.system != peerSystem {
		if options.IsSimulated {
			setGCPercent(200)
		}
		options.OnProgress = func(line string) { command.PrintErrln(wayfernSystem, line) }
		if recording, err = compare.RunWayfern(command.Context(), recording.Scenario, options); err != nil {
			return fmt.Errorf("%s: %w", wayfernSystem, err)
		}
	}
	if flags.recordPath != "" {
		data, err := json.Marshal(recording)
		if err == nil {
			err = os.WriteFile(flags.recordPath, data, 0o600)
		}
		if err != nil {
			return err
		}
	}
	var peerRun compare.Run
	if options.PeerWorkerCommand != nil {
		options.OnProgress = func(line string) { command.PrintErrln(peerSystem, line) }
		if peerRun, err = compare.RunPeer(command.Context(), recording, options); err != nil {
			return fmt.Errorf("%s: %w", peerSystem, err)
		}
	}
	report := compare.NewReport(recording, &peerRun)
	err = printReport(command, report, flags.isJSON, report.HasPassed())
	if flags.plotPath != "" {
		err = errors.Join(err, cdf.WriteFile(flags.plotPath, report.TimedReport))
	}
	return err
}

// checkCompareFlags rejects the flags that the kind of scenario does not use.
func checkCompareFlags(command *cobra.Command, system string, hasStages bool) error {
	kind, unused, systems := "without", []string{"stages", "ids"}, []string{bothSystems, wayfernSystem}
	if hasStages {
		kind, unused, systems = "with", []string{"record", "replay", "simulate", "plot"}, append(systems, peerSystem)
	}
	for _, name := range unused {
		if command.Flags().Changed(name) {
			return fmt.Errorf("--%s does not apply to a scenario %s stages", name, kind)
		}
	}
	if !slices.Contains(systems, system) {
		return fmt.Errorf("--system is %q, expected one of %q for a scenario %s stages", system, systems, kind)
	}
	return nil
}

// readComparisonInput returns the recording at replayPath, or else one that has only the scenario.
func readComparisonInput(arguments []string, replayPath string) (recording *compare.Recording, err error) {
	recording = &compare.Recording{}
	if replayPath == "" {
		if recording.Scenario, err = scenario.Load(arguments[0]); err != nil {
			return nil, err
		}
		return recording, compare.Validate(recording.Scenario)
	}
	data, err := os.ReadFile(replayPath)
	if err != nil {
		return nil, err
	}
	if json.Unmarshal(data, recording) != nil || recording.Scenario == nil {
		return nil, fmt.Errorf("%s is not a file that compare --record wrote", replayPath)
	}
	return recording, errors.Join(recording.Scenario.Validate(), compare.Validate(recording.Scenario))
}

// findPeerWorker returns the worker beside this executable. In the root of the
// repository, it builds a missing one.
func findPeerWorker(command *cobra.Command) (string, error) {
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	path := filepath.Join(filepath.Dir(executable), peerWorkerName)
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	if _, err := os.Stat(peerModulePath); err != nil {
		return "", fmt.Errorf("%s does not exist; run make build-compare, or run this command in the root of the repository", path)
	}
	command.PrintErrln("building", path)
	build := exec.CommandContext(command.Context(), "go", "build", "-C", peerModulePath, "-o", path, ".")
	build.Stderr = command.ErrOrStderr()
	if err := build.Run(); err != nil {
		return "", fmt.Errorf("build %s: %w", peerModulePath, err)
	}
	return path, nil
}
