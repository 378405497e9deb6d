// Package demo runs Wayfern's main job and a whole migration on a development
// network of real processes, and checks every answer.
package demo

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/wayfern/wayfern/lab/driver"
)

// Run prints the demo to standard output. With shouldKeep, the network's data
// and logs are not deleted.
func Run(ctx context.Context, binaries driver.Binaries, shouldKeep bool) error {
	startTime := time.Now()
	workspace, err := driver.NewWorkspace(binaries, shouldKeep)
	if err != nil {
		return err
	}
	d := &demo{display: newDisplay(os.Stdout)}
	if d.network, err = workspace.NewNetwork(); err == nil {
		err = d.runSteps(ctx)
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	d.display.printHeading("Stop the network")
	if err = errors.Join(err, workspace.Close()); err != nil {
		return err
	}
	d.display.printLine("all %d lookups had the right answer; total time %s", d.lookupCount, formatDuration(time.Since(startTime)))
	return nil
}
