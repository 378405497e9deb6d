package demo

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/lookup"
)

const (
	// phaseTimeout bounds a rolling upgrade and the phase steps that follow it.
	phaseTimeout    = 5 * time.Minute
	refreshInterval = 200 * time.Millisecond
)

// watchMigration runs operation and shows the progress until operation has ended
// and the network is in targetPhase. Meanwhile the new reader finds the files in turn.
func (d *demo) watchMigration(ctx context.Context, targetPhase string, operation func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, phaseTimeout, fmt.Errorf("the phase is not %s after %v", targetPhase, phaseTimeout))
	defer cancel()
	status, err := d.network.GetStatus(ctx)
	if err != nil {
		return err
	}
	operationResult := make(chan error, 1)
	go func() {
		operationResult <- operation(ctx)
		close(operationResult)
	}()
	startTime, firstLookupCount := time.Now(), d.lookupCount
	for isDone := false; err == nil && (!isDone || status.Phase != targetPhase); {
		select {
		case err = <-operationResult:
			isDone = true
		default:
		}
		if err == nil {
			status, err = d.refreshProgress(ctx, status.Phase, startTime)
			time.Sleep(refreshInterval)
		}
	}
	if err != nil {
		cancel()
		return errors.Join(err, <-operationResult)
	}
	d.display.printLine("%s found a file %d times meanwhile, with no miss", describePeer(d.newReader), d.lookupCount-firstLookupCount)
	return nil
}

// refreshProgress checks one lookup, and shows and returns the current status.
func (d *demo) refreshProgress(ctx context.Context, previousPhase string, startTime time.Time) (devnet.Status, error) {
	if _, err := d.checkLookup(ctx, d.newReader, d.files[d.lookupCount%len(d.files)], lookup.Found); err != nil {
		return devnet.Status{}, err
	}
	status, err := d.network.GetStatus(ctx)
	if err != nil {
		return status, err
	}
	if status.Phase != previousPhase {
		d.display.printLine("%5.1f s  phase change: %s -> %s", time.Since(startTime).Seconds(), previousPhase, status.Phase)
	}
	servers, clients := status.Peers.WithRole(config.RoleServer), status.Peers.WithRole(config.RoleClient)
	d.display.showProgress(time.Since(startTime), fmt.Sprintf("%-10s  new servers %s  new clients %d/%d", status.Phase,
		formatBar(len(servers.WithVersion(devnet.NewVersion)), len(servers)), len(clients.WithVersion(devnet.NewVersion)), len(clients)))
	return status, nil
}
