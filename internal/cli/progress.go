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
	fraction := min(max(float64(progress.Processed)/float64(max(progress.Accepted, 1)), 0), 1)
	filled := strings.Repeat("#", int(fraction*progressBarWidth))
	fmt.Fprintf(b.output, "\r[%-*s] %3d%%  saved %d, announced %d", progressBarWidth, filled, int(100*fraction), progress.Accepted, progress.Processed)
	b.isDrawn = true
}

func (b *progressBar) finish() {
	if b.isDrawn {
		fmt.Fprintln(b.output)
	}
}
