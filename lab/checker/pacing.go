package checker

import "github.com/wayfern/wayfern/lab/history"

// judgeTraffic checks promise 7.
func (c *checker) judgeTraffic(at history.Time, traffic *history.Traffic) {
	if traffic.Bin <= 0 {
		c.report.addProblem("the traffic sample of provider %d at %v has bin %v", traffic.Provider, at, traffic.Bin)
		return
	}
	limits, seconds := c.header.Pacing, traffic.Bin.Seconds()
	for _, measure := range []struct {
		unit         string
		value, limit float64
	}{
		{"bytes", float64(traffic.Bytes), limits.BytesPerSecond * seconds},
		{"requests", float64(traffic.Requests), limits.RequestsPerSecond * seconds},
		{"destinations", float64(traffic.Destinations), float64(limits.DestinationsPerBin)},
	} {
		if measure.limit == 0 {
			continue
		}
		c.report.countChecks(promisePacing, 1)
		if measure.value > measure.limit {
			c.report.addViolation(RulePacingExceeded, "provider %d had %.0f %s in the %v before %v, above the limit of %.0f",
				traffic.Provider, measure.value, measure.unit, traffic.Bin, at, measure.limit)
		}
	}
}
