package main

import (
	"fmt"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/lab/seeds"
)

// progressSeedCount is the seeds between two progress lines.
const progressSeedCount = 500

func newSeedsCommand() *cobra.Command {
	var first uint64
	var count int
	var isJSON, isPrinted bool
	command := &cobra.Command{
		Use:   "seeds",
		Short: "Simulate random fault schedules on all cores; exit 0 only if no promise was violated",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if isPrinted {
				data, err := seeds.Generate(first).Encode()
				if err == nil {
					_, err = fmt.Fprintf(command.OutOrStdout(), "%s\n", data)
				}
				return err
			}
			return runSeeds(command, first, count, isJSON)
		},
	}
	cli.AddJSONFlag(command, &isJSON)
	command.Flags().Uint64Var(&first, "first", seeds.FirstStepSeed, "the first seed")
	command.Flags().IntVar(&count, "count", 100, "the number of consecutive seeds")
	command.Flags().BoolVar(&isPrinted, "print", false, "print the scenario file of the first seed instead of running it")
	command.MarkFlagsMutuallyExclusive("print", "count")
	return command
}

func runSeeds(command *cobra.Command, first uint64, count int, isJSON bool) error {
	if count < 1 {
		return inputError{fmt.Errorf("--count is %d, expected at least 1", count)}
	}
	setGCPercent(400)
	doneCount := 0
	summary, err := seeds.RunBatch(command.Context(), first, count, runtime.GOMAXPROCS(0), func(failure *seeds.Failure) {
		if failure != nil {
			command.PrintErrf("seed %d: %s\n", failure.Seed, strings.Join(failure.Reasons, "\n    "))
		}
		if doneCount++; doneCount%progressSeedCount == 0 {
			command.PrintErrf("%d of %d seeds\n", doneCount, count)
		}
	})
	if err != nil {
		return err
	}
	return printReport(command, summary, isJSON, summary.Passed)
}
