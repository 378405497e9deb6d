package compare

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// The figures from which the report derives others.
const (
	providerCountFigure     = "providers"
	idCountFigure           = "ids"
	unconfirmedCountFigure  = "unconfirmed_ids"
	secondsFigure           = "seconds"
	idsPerSecond            = "ids_per_second"
	bytesPerID              = "bytes_per_id"
	cpuPerID                = "cpu_us_per_id"
	repairBytesPerRecordDay = "repair_bytes_per_record_day"
	repairCPUPerRecordDay   = "repair_cpu_us_per_record_day"
	idleBytesPerRecordDay   = "idle_bytes_per_record_day"
	idleCPUPerRecordDay     = "idle_cpu_us_per_record_day"
)

const secondsPerDay = 24 * 60 * 60

// Figure is one measured value. It is infinite or NaN if it has no finite value.
type Figure struct {
	Name  string
	Value float64
}

// Figures is the result of one stage on one system.
type Figures []Figure

// get returns NaN for a missing figure.
func (f Figures) get(name string) float64 {
	if index := slices.IndexFunc(f, func(figure Figure) bool { return figure.Name == name }); index >= 0 {
		return f[index].Value
	}
	return math.NaN()
}

func (f Figures) addCost(m measurement, idCount float64) Figures {
	return append(f, Figure{bytesPerID, m.added.bytes / idCount}, Figure{cpuPerID, 1e6 * m.added.cpuSeconds / idCount},
		Figure{"busy_cores", m.during.getCoreCount()}, Figure{"baseline_cores", m.baseline.cpuSeconds})
}

func (f Figures) addLatencies(name string, l Latency) Figures {
	return append(f, Figure{name + "_lookups", float64(l.Count)}, Figure{name + "_p50_ms", float64(l.P50)}, Figure{name + "_p99_ms", float64(l.P99)})
}

func (f Figures) addSlowdown(calm, busy Latency) Figures {
	return append(f.addLatencies("calm", calm).addLatencies("busy", busy), Figure{"busy_over_calm_p99", float64(busy.P99 / calm.P99)})
}

// Number is NaN if it was not measured, and null in JSON unless it is finite.
type Number float64

func (n Number) isFinite() bool { return math.Abs(float64(n)) < math.Inf(1) }

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) {
	if n.isFinite() {
		return json.Marshal(float64(n))
	}
	return []byte("null"), nil
}

// String keeps at least three significant digits.
func (n Number) String() string {
	value := float64(n)
	switch {
	case math.IsNaN(value):
		return "-"
	case math.Abs(value) >= 100:
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}

func (f Figures) String() string {
	var parts []string
	for _, figure := range f {
		parts = append(parts, fmt.Sprintf("%s=%s", figure.Name, Number(figure.Value)))
	}
	return strings.Join(parts, " ")
}
