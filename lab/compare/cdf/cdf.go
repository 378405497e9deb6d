// Package cdf plots the latencies of a comparison.
package cdf

import (
	"errors"
	"image/color"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"

	"github.com/wayfern/wayfern/lab/compare"
	"github.com/wayfern/wayfern/lab/figure"
)

const (
	panelSize = 3.4 * vg.Inch
	padding   = 4 * vg.Millimeter
)

var panelTitles = map[string]string{"clients/first_provider": "First provider", "clients/not_found": "Not found", "gateways/first_provider": "Gateway, first provider"}

// WriteFile writes an SVG image with a panel for each headline row of report.
func WriteFile(path string, report *compare.TimedReport) error {
	var panels []*plot.Plot
	for _, row := range report.Rows {
		if title := panelTitles[row.Name]; title != "" {
			panel, err := newPanel(title, row)
			if err != nil {
				return err
			}
			panels = append(panels, panel)
		}
	}
	if len(panels) == 0 {
		return errors.New("the report has no lookups to plot")
	}
	return figure.WriteGrid(path, [][]*plot.Plot{panels}, panelSize, panelSize)
}

func newPanel(title string, row compare.Row) (*plot.Plot, error) {
	panel := plot.New()
	panel.Title.Text, panel.X.Label.Text, panel.Y.Label.Text = title, "ms", "share of lookups"
	panel.X.Scale, panel.X.Tick.Marker = plot.LogScale{}, plot.TickerFunc(listTicks)
	panel.Legend.Padding, panel.Legend.ThumbnailWidth = vg.Millimeter, padding
	panel.Add(plotter.NewGrid())
	for _, curve := range []struct {
		name    string
		latency compare.Latency
		color   color.RGBA
	}{
		{"floor", row.Floor, color.RGBA{110, 110, 110, 255}}, {"Wayfern", row.Wayfern, color.RGBA{0, 114, 178, 255}}, {"kad-dht", row.Peer, color.RGBA{213, 94, 0, 255}},
	} {
		points := listPoints(curve.latency.Percentiles)
		if len(points) == 0 {
			continue
		}
		line, err := plotter.NewLine(points)
		if err != nil {
			return nil, err
		}
		line.Color, line.Width, line.StepStyle = curve.color, vg.Points(1.5), plotter.PostStep
		panel.Add(line)
		panel.Legend.Add(curve.name, line)
	}
	panel.X.Min, panel.X.Max, panel.Y.Min, panel.Y.Max = min(panel.X.Min, 10), 1.3*max(panel.X.Max, 100), 0, 1
	return panel, nil
}

// listPoints returns the steps of a CDF, which stays below 1 by the share of failed calls.
func listPoints(percentiles []int) (points plotter.XYs) {
	for index, milliseconds := range percentiles {
		points = append(points, plotter.XY{X: float64(max(milliseconds, 1)), Y: float64(index+1) / 100})
	}
	return points
}

func listTicks(minimum, maximum float64) (ticks []plot.Tick) {
	for decade := 1; float64(decade) <= maximum; decade *= 10 {
		for _, value := range []int{decade, 3 * decade} {
			if float64(value) >= minimum && float64(value) <= maximum {
				ticks = append(ticks, plot.Tick{Value: float64(value), Label: strconv.Itoa(value)})
			}
		}
	}
	return ticks
}
