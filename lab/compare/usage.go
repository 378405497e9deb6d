package compare

import (
	"context"
	"math"
	"time"

	"github.com/wayfern/wayfern/internal/callstats"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/world"
)

const (
	// quietWindow is one production renew_interval, so that each window has the same lease traffic.
	quietWindow = 3 * time.Second
	// maxTailWindowCount bounds the wait for the work that an operation leaves behind.
	maxTailWindowCount = 6
	// quietFactor is how far above the baseline a quiet window may be.
	quietFactor = 1.25
	// negligibleShare of an operation's own usage also makes a window quiet.
	negligibleShare = 0.01
)

// CostSample is the totals of the whole network at one time.
type CostSample struct {
	Time history.Time
	world.Cost
}

// usage is what the whole network used during some seconds.
type usage struct {
	seconds, bytes, cpuSeconds float64
	calls                      callstats.Totals
}

func (d *driver) sampleCost() (CostSample, error) {
	cost, err := d.fleet.GetCost()
	return CostSample{d.clock.GetTime(), cost}, err
}

func (s CostSample) getUsageSince(start CostSample) usage {
	return usage{(s.Time - start.Time).Seconds(), float64(s.ByteCount - start.ByteCount), (s.CPUTime - start.CPUTime).Seconds(), s.Calls.Subtract(start.Calls)}
}

func (u usage) getByteRate() float64  { return u.bytes / u.seconds }
func (u usage) getCoreCount() float64 { return u.cpuSeconds / u.seconds }

// getBaseline returns one second at the lowest rates of the idle windows that are
// not empty. Earlier work can outlast any one of them.
func getBaseline(idleWindows ...usage) (baseline usage) {
	byteRate, coreCount := math.Inf(1), math.Inf(1)
	for _, idle := range idleWindows {
		if idle.seconds > 0 {
			byteRate, coreCount = min(byteRate, idle.getByteRate()), min(coreCount, idle.getCoreCount())
			baseline = usage{1, byteRate, coreCount, nil}
		}
	}
	return baseline
}

func (u usage) subtractBaseline(baseline usage) usage {
	return usage{u.seconds, u.bytes - u.seconds*baseline.bytes, u.cpuSeconds - u.seconds*baseline.cpuSeconds, nil}
}

func (d *driver) measureUsage(operation func() error) (usage, error) {
	start, err := d.sampleCost()
	if err == nil {
		err = operation()
	}
	if err != nil {
		return usage{}, err
	}
	end, err := d.sampleCost()
	return end.getUsageSince(start), err
}

func (d *driver) measureWindow(ctx context.Context, duration time.Duration) (usage, error) {
	return d.measureUsage(func() error { return sleep(ctx, duration) })
}

// measurement is the cost of one operation.
type measurement struct {
	// during ends with the operation. added also has the work that it left behind, and excludes the baseline.
	during, added usage
	// baseline is one second of the network without the operation.
	baseline usage
}

// measureAddedUsage runs operation, and then inspect, and waits until the network is as
// quiet as before. The baseline is the lower of the rates before and after.
func (d *driver) measureAddedUsage(ctx context.Context, operation, inspect func() error) (m measurement, err error) {
	before, err := d.measureWindow(ctx, quietWindow)
	if err != nil {
		return m, err
	}
	var after usage
	isQuiet := func(getRate func(usage) float64) bool {
		return getRate(after) <= quietFactor*getRate(before) ||
			(getRate(after)-getRate(before))*after.seconds <= negligibleShare*(getRate(m.during)-getRate(before))*m.during.seconds
	}
	total, err := d.measureUsage(func() (err error) {
		if m.during, err = d.measureUsage(operation); err == nil {
			err = inspect()
		}
		for count := 0; err == nil && count < maxTailWindowCount; count++ {
			after, err = d.measureWindow(ctx, quietWindow)
			if isQuiet(usage.getByteRate) && isQuiet(usage.getCoreCount) {
				break
			}
		}
		return err
	})
	m.baseline = getBaseline(before, after)
	m.added = total.subtractBaseline(m.baseline)
	return m, err
}

// measureTraffic returns the bytes that nodes send and receive during operation.
func (d *driver) measureTraffic(nodes []*fleet.Node, operation func() error) (float64, error) {
	ids := listIDs(nodes)
	start, err := d.fleet.GetTraffic(ids)
	if err == nil {
		err = operation()
	}
	if err != nil {
		return 0, err
	}
	end, err := d.fleet.GetTraffic(ids)
	return float64(end - start), err
}
