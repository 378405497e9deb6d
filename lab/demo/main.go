// Command demo runs Wayfern's main job and a whole migration on a development
// network of real processes, and checks every answer. Run it with "make demo".
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/wayfern/wayfern/lab/driver"
)

func main() {
	binaryDirectory := flag.String("bin-dir", "bin", "directory of wayfern and wayfern-v1")
	shouldKeep := flag.Bool("keep", false, "keep the network's data and logs")
	flag.Parse()
	if err := runDemo(driver.Binaries(*binaryDirectory), *shouldKeep); err != nil {
		fmt.Fprintln(os.Stderr, "demo failed:", err)
		os.Exit(1)
	}
}

func runDemo(binaries driver.Binaries, shouldKeep bool) error {
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stopSignals()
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
