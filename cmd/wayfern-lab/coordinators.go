package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/lab/replay"
)

const maxLoadFactor = 10

func newCoordinatorsCommand() *cobra.Command {
	var isJSON bool
	settings := replay.Config{Parameters: config.NewProductionParameters()}
	command := &cobra.Command{
		Use:   "coordinators",
		Short: "Load five coordinators with renewals and churn, and crash their leader; exit 0 only if no lease lapsed",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if settings.ServerCount < 1 || settings.JoinDuration < 0 || !(settings.LoadFactor >= 1 && settings.LoadFactor <= maxLoadFactor) {
				return inputError{fmt.Errorf("--servers is %d, --join-duration %v and --load-factor %g, expected at least 1, at least 0, and 1 to %d",
					settings.ServerCount, settings.JoinDuration, settings.LoadFactor, maxLoadFactor)}
			}
			settings.OnProgress = func(line string) { command.PrintErrln(line) }
			result, err := replay.Run(command.Context(), settings)
			if err != nil {
				return err
			}
			return printReport(command, result, isJSON, result.Passed)
		},
	}
	cli.AddJSONFlag(command, &isJSON)
	set := command.Flags()
	set.IntVar(&settings.ServerCount, "servers", 60_000, "upgraded servers, each with a lease in both keyspaces")
	set.Float64Var(&settings.LoadFactor, "load-factor", 1, "multiply the production rates of renewals and churn")
	set.DurationVar(&settings.JoinDuration, "join-duration", time.Minute, "spread the first start of the servers")
	return command
}
