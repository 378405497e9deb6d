package main

import (
	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/history"
)

func newCheckCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Merge the history files of one run and check them against the promises",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			events, err := history.MergeFiles(paths...)
			if err != nil {
				return inputError{err}
			}
			report := checker.Check(events)
			return printReport(command, report, isJSON, report.Passed)
		},
	}
	cli.AddJSONFlag(command, &isJSON)
	return command
}
