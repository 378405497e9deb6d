package main

import (
	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/figure"
	"github.com/wayfern/wayfern/lab/history"
)

func newCheckCommand() *cobra.Command {
	var isJSON, hasTimeline bool
	var plotPath string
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
			if hasTimeline {
				command.PrintErrln(report.Timeline)
			}
			if plotPath != "" {
				if err := figure.WriteTimeline(plotPath, report.Timeline.Bins); err != nil {
					return err
				}
			}
			return printReport(command, report, isJSON, report.Passed)
		},
	}
	cli.AddJSONFlag(command, &isJSON)
	addTimelineFlag(command, &hasTimeline)
	command.Flags().StringVar(&plotPath, "plot", "", "write latency, success and adoption over time to the SVG `FILE`")
	return command
}

func addTimelineFlag(command *cobra.Command, hasTimeline *bool) {
	command.Flags().BoolVar(hasTimeline, "timeline", false, "also print latency, success, adoption, usage and calls for every 10 s, to standard error")
}
