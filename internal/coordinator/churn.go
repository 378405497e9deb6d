package coordinator

import (
	"math"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/roster"
)

const (
	// churnSampleCount expiry windows make one measurement. A split fills one or
	// two of them, and so does not move their median.
	churnSampleCount = 15
	// maxChurnFactor bounds the measured rate, as a multiple of ChurnRate, so that
	// a split that recurs in every window never counts as churn.
	maxChurnFactor = 4
)

// churnMeter measures the rate of expiries in the base keyspace. Every
// coordinator feeds its own from the log, so a new leader has a measurement.
type churnMeter struct {
	// rates is a ring of the last windows' rates, as shares of the members per hour.
	rates     [churnSampleCount]float64
	nextIndex int
	// duration and expiryCount are those of the window in progress.
	duration    time.Duration
	expiryCount int
}

// addEntry counts an entry that has been applied to r.
func (m *churnMeter) addEntry(parameters *config.Parameters, r *roster.Roster, entry *roster.Entry) {
	for i := range entry.Changes {
		if entry.Changes[i].Keyspace == keyspace.BaseVersion {
			m.expiryCount += len(entry.Changes[i].Expiries)
		}
	}
	if m.duration += entry.Epoch.Since(entry.Base); m.duration < roster.GetExpiryWindow(parameters) {
		return
	}
	// One standard deviation less keeps the few expiries of a small network from raising the rate.
	count, memberCount := float64(m.expiryCount), r.GetMembership(keyspace.BaseVersion).GetMemberCount()
	m.rates[m.nextIndex] = (count - math.Sqrt(count)) / float64(max(memberCount, 1)) / m.duration.Hours()
	m.nextIndex, m.duration, m.expiryCount = (m.nextIndex+1)%churnSampleCount, 0, 0
}

// getRate returns the share of servers that crash in an hour. It is at least ChurnRate.
func (m *churnMeter) getRate(parameters *config.Parameters) float64 {
	rates := m.rates
	slices.Sort(rates[:])
	return min(max(rates[churnSampleCount/2], parameters.ChurnRate), maxChurnFactor*parameters.ChurnRate)
}
