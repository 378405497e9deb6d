package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/projection"
)

func newProjectCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "project MEASURED SIMULATED LARGE",
		Short: "Compare the histories of a real and a simulated run, and project a larger simulation to production",
		Long: "MEASURED and SIMULATED are histories of one scenario, on real sockets and with --simulate. LARGE is that of a simulation\n" +
			"with more servers. A quoted pattern such as 'history-*.jsonl.gz' names the histories of several machines.",
		Args: cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, patterns []string) error {
			summaries := make([]projection.Summary, len(patterns))
			for index, pattern := range patterns {
				var err error
				if summaries[index], err = summarizeFiles(pattern); err != nil {
					return inputError{fmt.Errorf("%s: %w", pattern, err)}
				}
			}
			report, err := projection.NewReport(summaries[0], summaries[1], summaries[2])
			if err != nil {
				return inputError{err}
			}
			return printReport(command, report, isJSON, true)
		},
	}
	cli.AddJSONFlag(command, &isJSON)
	return command
}

func newProjectCoresCommand() *cobra.Command {
	var isJSON bool
	var firstContactCost time.Duration
	command := &cobra.Command{
		Use:   "project-cores MEASURED LARGE",
		Short: "Project the cores for the production lookups from the CPU time of a real run and the requests of a larger one",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, patterns []string) error {
			measured, measuredErr := mergeMatchingFiles(patterns[0])
			large, largeErr := mergeMatchingFiles(patterns[1])
			if err := errors.Join(measuredErr, largeErr); err != nil {
				return inputError{err}
			}
			report, err := projection.NewCoreReport(measured, large, firstContactCost)
			if err != nil {
				return inputError{err}
			}
			return printReport(command, report, isJSON, true)
		},
	}
	cli.AddJSONFlag(command, &isJSON)
	command.Flags().DurationVar(&firstContactCost, "first-contact", 170*time.Microsecond, "what a prekey adds to the CPU time of a request, as BenchmarkLookupContacts measures it")
	return command
}

// mergeMatchingFiles takes pattern as a path if it matches no file.
func mergeMatchingFiles(pattern string) ([]history.Event, error) {
	paths, err := filepath.Glob(pattern)
	if err != nil || len(paths) == 0 {
		paths = []string{pattern}
	}
	return history.MergeFiles(paths...)
}

func summarizeFiles(pattern string) (projection.Summary, error) {
	events, err := mergeMatchingFiles(pattern)
	if err != nil {
		return projection.Summary{}, err
	}
	return projection.Summarize(events)
}
