package cli

import (
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/wayfern/wayfern/internal/httpapi"
)

const progressBarWidth = 30

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

// progressBar redraws one line.
type progressBar struct {
	output  io.Writer
	isDrawn bool
}

func (b *progressBar) draw(progress httpapi.ProvideProgress) {
	b.drawCounts(progress.Processed, progress.Accepted, fmt.Sprintf("saved %d, announced %d", progress.Accepted, progress.Processed))
}

func (b *progressBar) drawCounts(finishedCount, totalCount int, caption string) {
	fraction := min(max(float64(finishedCount)/float64(max(totalCount, 1)), 0), 1)
	filled := strings.Repeat("#", int(fraction*progressBarWidth))
	fmt.Fprintf(b.output, "\r[%-*s] %3d%%  %s", progressBarWidth, filled, int(100*fraction), caption)
	b.isDrawn = true
}

func (b *progressBar) finish() {
	if b.isDrawn {
		fmt.Fprintln(b.output)
	}
}
