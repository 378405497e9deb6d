// Package figure draws the lab's plots as SVG files.
package figure

import (
	"bytes"
	"os"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

// WriteGrid writes rows of panels, each of the given size, as one image. All rows
// have the same length, which is not 0.
func WriteGrid(path string, rows [][]*plot.Plot, width, height vg.Length) error {
	image := vgsvg.New(width*vg.Length(len(rows[0])), height*vg.Length(len(rows)))
	for row, canvases := range plot.Align(rows, draw.Tiles{Rows: len(rows), Cols: len(rows[0])}, draw.New(image)) {
		for column, canvas := range canvases {
			rows[row][column].Draw(canvas)
		}
	}
	var data bytes.Buffer
	if _, err := image.WriteTo(&data); err != nil {
		return err
	}
	return os.WriteFile(path, data.Bytes(), 0o600)
}
