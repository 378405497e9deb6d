package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/timetable"
)

func newTimeTableCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "time-table HISTORY...",
		Short: "Print when the machines of one run finished each phase, and where their time went",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			events, err := history.MergeFiles(paths...)
			if err != nil {
				return inputError{err}
			}
			if !slices.ContainsFunc(events, func(event history.Event) bool { return event.PeerProgress != nil }) {
				return inputError{errors.New("the history has no peer_progress event; run the scenario with --record-progress")}
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), timetable.Build(events))
			return err
		},
	}
}
