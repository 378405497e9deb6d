package figure

import (
	"errors"
	"image/color"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"

	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/history"
)

// series is one curve. getValue returns nil for a bin without a value.
type series struct {
	name     string
	getValue func(*checker.TimelineBin) *float64
}

var seriesColors = [...]color.RGBA{{0, 114, 178, 255}, {213, 94, 0, 255}}

func getPercentage(rate checker.Rate) *float64 {
	if rate.Total == 0 {
		return nil
	}
	return new(100 * rate.Share)
}

// WriteTimeline plots latency, success and adoption over the time of a run.
func WriteTimeline(path string, bins []checker.TimelineBin) error {
	if len(bins) == 0 {
		return errors.New("the history has no calls to plot")
	}
	phases := []history.Phase{history.ServeBoth, history.PreferNew, history.NewOnly}
	var rows [][]*plot.Plot
	for _, panel := range []struct {
		label  string
		curves []series
	}{
		{"p99, ms", []series{
			{"first provider", func(b *checker.TimelineBin) *float64 { return b.FoundP99 }},
			{"not found", func(b *checker.TimelineBin) *float64 { return b.NotFoundP99 }},
		}},
		{"success, %", []series{
			{"lookups", func(b *checker.TimelineBin) *float64 { return getPercentage(b.Lookups) }},
			{"announces", func(b *checker.TimelineBin) *float64 { return getPercentage(b.Announces) }},
		}},
		{"%", []series{
			{"adoption", func(b *checker.TimelineBin) *float64 { return new(100 * b.Adoption) }},
			{"phase: 0 serve-both, 50 prefer-new, 100 new-only", func(b *checker.TimelineBin) *float64 { return new(50 * float64(slices.Index(phases, b.Phase))) }},
		}},
	} {
		p := plot.New()
		p.X.Label.Text, p.Y.Label.Text, p.Legend.Left = "s", panel.label, true
		p.Add(plotter.NewGrid())
		for index, curve := range panel.curves {
			if err := addSeries(p, bins, curve, seriesColors[index]); err != nil {
				return err
			}
		}
		p.X.Min, p.X.Max, p.Y.Min, p.Y.Max, p.Legend.Top = 0, bins[len(bins)-1].StartSeconds, 0, 1.3*max(p.Y.Max, 1), true
		rows = append(rows, []*plot.Plot{p})
	}
	return WriteGrid(path, rows, 9*vg.Inch, 2.2*vg.Inch)
}

// addSeries draws points, so that a bin without a value leaves a gap.
func addSeries(p *plot.Plot, bins []checker.TimelineBin, curve series, pointColor color.Color) error {
	var points plotter.XYs
	for i := range bins {
		if value := curve.getValue(&bins[i]); value != nil {
			points = append(points, plotter.XY{X: bins[i].StartSeconds, Y: *value})
		}
	}
	scatter, err := plotter.NewScatter(points)
	if err != nil {
		return err
	}
	scatter.Color, scatter.Radius = pointColor, vg.Points(2)
	p.Add(scatter)
	p.Legend.Add(curve.name, scatter)
	return nil
}
