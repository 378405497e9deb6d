// Command wayfern-lab runs scenarios on real or simulated networks, and checks
// their histories against Wayfern's promises.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/replay"
)

func main() {
	fleet.ServeIfWorker()
	replay.ServeIfWorker()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	os.Exit(cli.Execute(ctx, newRootCommand()))
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "wayfern-lab", Short: "Break a Wayfern network and check its promises", SilenceErrors: true, SilenceUsage: true}
	root.AddCommand(newDemoCommand(), newRunCommand(), newCompareCommand(), newCheckCommand(), newTimeTableCommand(), newCoordinatorsCommand(), newProjectCommand(), newSeedsCommand())
	root.AddCommand(newEchoCommand(), newEchoReportCommand(), newProjectCoresCommand())
	return root
}

// setGCPercent trades memory for time, unless the user has set GOGC.
func setGCPercent(percent int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}

// inputError is an invalid file or flag value.
type inputError struct{ error }

// ExitCode selects the exit code.
func (inputError) ExitCode() int { return cli.ExitUsage }

// printReport writes report as JSON or as text, and returns an error unless it passed.
func printReport(command *cobra.Command, report fmt.Stringer, isJSON, hasPassed bool) (err error) {
	if isJSON {
		err = cli.PrintJSON(command, report)
	} else {
		_, err = fmt.Fprint(command.OutOrStdout(), report)
	}
	if err == nil && !hasPassed {
		err = fmt.Errorf("%s did not pass", command.Name())
	}
	return err
}
