package timetable

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wayfern/wayfern/lab/history"
)

// String renders the table in Markdown.
func (t Table) String() string {
	lines := []string{
		"| Phase | Start, s | Last offer, s | Half, s | 90%, s | Last, s | User, kernel, steal, disk wait, idle, % | Nodes' cores | Disk busy, % | Per machine: MB/s sent, MB/s written, flushes/s, drops/s | Servers' states, % | Last tenth: busy, steal, disk busy, % | Last peers' states, % |",
		"|" + strings.Repeat("---|", 13),
	}
	for _, row := range t {
		u, last := row.Usage, row.LastUsage
		cells := []string{
			row.Name, formatSeconds(row.Start), formatSeconds(row.OfferEnd), formatSeconds(row.HalfEnd), formatSeconds(row.MostEnd), formatSeconds(row.LastEnd),
			formatRatios(u.GetCoreSeconds()/100, u.User, u.Kernel, u.Steal, u.DiskWait, u.Idle),
			formatRatios(row.UsageSeconds, u.NodeCPU), formatRatios(u.MachineSeconds/100, u.DiskBusy),
			formatRatios(u.MachineSeconds, u.SentBytes/1e6, u.WrittenBytes/1e6, u.Flushes, u.DroppedDatagrams),
			formatStates(row.ServerStates),
			formatRatios(last.GetCoreSeconds()/100, last.User+last.Kernel, last.Steal) + ", " + formatRatios(last.MachineSeconds/100, last.DiskBusy),
			formatStates(row.LastStates),
		}
		lines = append(lines, "| "+strings.Join(cells, " | ")+" |")
	}
	return strings.Join(lines, "\n")
}

func formatSeconds(duration history.Time) string {
	if duration < 0 {
		return "never"
	}
	return fmt.Sprintf("%.0f", duration.Seconds())
}

// formatRatios returns "-" if divisor is 0.
func formatRatios(divisor float64, values ...float64) string {
	if divisor == 0 {
		return "-"
	}
	texts := make([]string, len(values))
	for i, value := range values {
		texts[i] = fmt.Sprintf("%.0f", value/divisor)
	}
	return strings.Join(texts, ", ")
}

// formatStates lists the states with at least half a percent of the time, the longest first.
func formatStates(seconds map[history.PeerState]float64) string {
	total := 0.0
	for _, value := range seconds {
		total += value
	}
	var texts []string
	for _, state := range slices.SortedFunc(maps.Keys(seconds), func(a, b history.PeerState) int {
		return cmp.Or(cmp.Compare(seconds[b], seconds[a]), cmp.Compare(a, b))
	}) {
		if percent := 100 * seconds[state] / total; percent >= 0.5 {
			texts = append(texts, fmt.Sprintf("%s %.0f", state, percent))
		}
	}
	return cmp.Or(strings.Join(texts, ", "), "-")
}
