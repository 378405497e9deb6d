package compare

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
)

const (
	binLength = 10 * time.Second
	// pacedIntervalCount is the re-announce intervals that are measured.
	pacedIntervalCount = 2
)

// runPacing has providers announce together and then renew by their own timers,
// while the network steps back one phase and forward again.
func (d *driver) runPacing(ctx context.Context, stage scenario.Stage) (Figures, error) {
	providers, interval := d.cohorts[stage.Cohort], stage.Duration.Get()
	byProvider, contents := d.addContents(providers, stage.IDCount)
	if _, err := provideAll(ctx, providers, byProvider, len(providers)); err != nil {
		return nil, err
	}
	before, err := d.readHoldings(d.listReplicaSets(drawSample(d.random, contents, sampleSize)))
	if err != nil {
		return nil, err
	}
	// No renewal is due in the first interval.
	if err := sleep(ctx, interval); err != nil {
		return nil, err
	}
	startTime := time.Now()
	var stepDuration time.Duration
	group, ctx := errgroup.WithContext(ctx)
	if previous := map[history.Phase]history.Phase{history.PreferNew: history.ServeBoth, history.NewOnly: history.PreferNew}[d.scenario.StartPhase]; previous != "" {
		group.Go(func() error {
			defer func() { stepDuration = time.Since(startTime) }()
			if err := d.execute(ctx, policy.CommandStepBack); err != nil {
				return err
			}
			if err := d.waitForPhase(ctx, previous); err != nil {
				return err
			}
			return d.advancePhase(ctx)
		})
	}
	var bins []float64
	total := 0.0
	group.Go(func() error {
		for time.Since(startTime) < pacedIntervalCount*interval {
			byteCount, err := d.measureTraffic(providers, func() error { return sleep(ctx, min(binLength, interval)) })
			if err != nil {
				return err
			}
			bins, total = append(bins, byteCount), total+byteCount
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	d.reportProgress("%s: bytes in each bin: %.0f", stage.Name, bins)
	mean := total / float64(len(bins))
	return Figures{
		{"bins", float64(len(bins))}, {"mean_bin_bytes", mean}, {"peak_over_mean", slices.Max(bins) / mean}, {"phase_steps_seconds", stepDuration.Seconds()},
	}, d.checkExpiries(stage.Name, before, holdings{})
}
