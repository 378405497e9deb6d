package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/lab/compare/stages"
	"github.com/wayfern/wayfern/lab/scenario"
)

// runStages is the command compare for a scenario with stages.
func runStages(command *cobra.Command, s *scenario.Scenario, flags *compareFlags, peerWorkerCommand []string) error {
	if err := stages.Narrow(s, flags.stageNames, flags.idCount); err != nil {
		return inputError{err}
	}
	runs := map[string]*stages.Run{wayfernSystem: {}, peerSystem: {}}
	for _, system := range []string{wayfernSystem, peerSystem} {
		if flags.system != bothSystems && flags.system != system {
			continue
		}
		options := stages.Options{Fleet: flags.options.Fleet, OnProgress: func(line string) { command.PrintErrln(system, line) }}
		if system == peerSystem {
			options.PeerWorkerCommand = peerWorkerCommand
		}
		var err error
		if runs[system], err = stages.RunSystem(command.Context(), s, options); err != nil {
			return fmt.Errorf("%s: %w", system, err)
		}
	}
	report := stages.NewReport(s, runs[wayfernSystem], runs[peerSystem])
	return printReport(command, report, flags.isJSON, report.HasPassed())
}
