package checker

import "github.com/wayfern/wayfern/lab/history"

// judgePacing checks promise 7. Each machine of a run sees the traffic to its own servers, so it sums the samples of one bin.
func (c *checker) judgePacing(events []history.Event) {
	type binKey struct {
		provider history.Peer
		end      history.Time
	}
	var keys []binKey
	sums := map[binKey]*history.Traffic{}
	for i := range events {
		traffic := events[i].Traffic
		if traffic == nil {
			continue
		}
		key := binKey{traffic.Provider, events[i].Time}
		if sum := sums[key]; sum != nil {
			sum.Bytes, sum.Requests, sum.Destinations = sum.Bytes+traffic.Bytes, sum.Requests+traffic.Requests, sum.Destinations+traffic.Destinations
		} else {
			keys, sums[key] = append(keys, key), new(*traffic)
		}
	}
	for _, key := range keys {
		c.judgeTraffic(key.end, sums[key])
	}
}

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
