// Package projection compares the histories of a real and a simulated run, and
// extrapolates that of a larger simulation to the production network.
package projection

import (
	"fmt"
	"time"

	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/history"
)

// windowBinCount is the bins of the timeline that a Summary describes: the last
// complete ones, which should follow all upgrades and bulk announces.
const windowBinCount = 3

// Summary is the end of one run. Rates are per second.
type Summary struct {
	ServerCount  int     `json:"servers"`
	ClientCount  int     `json:"clients"`
	ReadySeconds float64 `json:"ready_s"`
	LookupRate   float64 `json:"lookups_per_second"`
	// SuccessShare is that of the lookups with a right, definite answer.
	SuccessShare float64 `json:"success_share"`
	MeanHopCount float64 `json:"mean_hops"`
	// The percentiles are the means of those of the bins, in milliseconds.
	FoundP50    float64 `json:"found_p50_ms"`
	FoundP99    float64 `json:"found_p99_ms"`
	NotFoundP50 float64 `json:"not_found_p50_ms"`
	NotFoundP99 float64 `json:"not_found_p99_ms"`
	// The byte rates are those of all nodes, and the parts of history.UsageShares.
	ByteRate             float64 `json:"bytes_per_second"`
	CoordinatorByteRate  float64 `json:"coordinator_bytes_per_second"`
	WriteByteRate        float64 `json:"write_bytes_per_second"`
	ClientCallByteRate   float64 `json:"client_call_bytes_per_second"`
	CoordinatorCoreCount float64 `json:"coordinator_cores"`
	// BytesPerRecord is the write bytes of the whole run per announced id.
	BytesPerRecord float64 `json:"write_bytes_per_record"`
}

// Summarize fails if the history has a violation, or lacks lookups at its end.
func Summarize(events []history.Event) (Summary, error) {
	report := checker.Check(events)
	bins := report.Timeline.Bins
	for len(bins) > 0 && bins[len(bins)-1].PeerCount == 0 { // incomplete bins have no usage
		bins = bins[:len(bins)-1]
	}
	switch {
	case report.ViolationCount > 0:
		return Summary{}, fmt.Errorf("the history has %d violations, expected 0", report.ViolationCount)
	case len(bins) < windowBinCount || report.Timeline.ReadySeconds == nil:
		return Summary{}, fmt.Errorf("the history has %d complete bins of 10 s, expected at least %d and a time at which all peers were ready", len(bins), windowBinCount)
	}
	s := Summary{ReadySeconds: *report.Timeline.ReadySeconds}
	if err := s.addLookups(bins[len(bins)-windowBinCount:]); err != nil {
		return Summary{}, err
	}
	s.countPeers(events)
	s.addUsage(events, report.WholeRun.Announces.Total)
	return s, nil
}

func (s *Summary) addLookups(bins []checker.TimelineBin) error {
	var total, succeeded, hopCount float64
	for _, bin := range bins {
		for mean, value := range map[*float64]*float64{&s.FoundP50: bin.FoundP50, &s.FoundP99: bin.FoundP99, &s.NotFoundP50: bin.NotFoundP50, &s.NotFoundP99: bin.NotFoundP99} {
			if value == nil {
				return fmt.Errorf("the bin at %.0f s has no finite latency, expected lookups of stored and of absent content with at most 1%% failures", bin.StartSeconds)
			}
			*mean += *value / windowBinCount
		}
		total, succeeded, hopCount = total+float64(bin.Lookups.Total), succeeded+float64(bin.Lookups.Succeeded), hopCount+float64(bin.HopCount)
	}
	binSeconds := bins[1].StartSeconds - bins[0].StartSeconds
	s.LookupRate, s.SuccessShare, s.MeanHopCount = total/(windowBinCount*binSeconds), succeeded/total, hopCount/total
	return nil
}

// countPeers counts the peers that run at the end.
func (s *Summary) countPeers(events []history.Event) {
	roles := map[history.Peer]history.Role{}
	for _, event := range events {
		if event.PeerStart != nil {
			roles[event.PeerStart.Peer] = event.PeerStart.Role
		} else if event.PeerStop != nil {
			delete(roles, event.PeerStop.Peer)
		}
	}
	counts := map[history.Role]int{}
	for _, role := range roles {
		counts[role]++
	}
	s.ServerCount, s.ClientCount = counts[history.RoleServer], counts[history.RoleClient]
}

// addUsage sums the rates of each machine between its last periodic samples.
func (s *Summary) addUsage(events []history.Event, announceCount int) {
	var machines [][]history.Event
	for _, event := range events {
		if event.Usage == nil || event.Usage.IsLast {
			continue
		}
		for len(machines) <= event.Usage.Machine {
			machines = append(machines, nil)
		}
		machines[event.Usage.Machine] = append(machines[event.Usage.Machine], event)
	}
	for _, samples := range machines {
		if len(samples) < 2 {
			continue
		}
		start, end := samples[max(len(samples)-1-windowBinCount, 0)], samples[len(samples)-1]
		first, last, seconds := start.Usage, end.Usage, max(end.Time-start.Time, time.Millisecond).Seconds()
		s.ByteRate += float64(last.SentBytes-first.SentBytes) / seconds
		s.CoordinatorByteRate += float64(last.CoordinatorBytes-first.CoordinatorBytes) / seconds
		s.WriteByteRate += float64(last.WriteBytes-first.WriteBytes) / seconds
		s.ClientCallByteRate += float64(last.ClientCallBytes-first.ClientCallBytes) / seconds
		s.CoordinatorCoreCount += (last.CoordinatorCPUTime - first.CoordinatorCPUTime).Seconds() / seconds
		s.BytesPerRecord += float64(last.WriteBytes) / float64(max(announceCount, 1))
	}
}
