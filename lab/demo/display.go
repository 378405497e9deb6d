package demo

import (
	"fmt"
	"os"
	"strings"
	"time"
)

const (
	barWidth = 16
	// eraseLine returns the cursor to the start of the line and erases the line.
	eraseLine = "\r\x1b[K"
)

// display prints numbered steps and one progress line. A terminal has that line
// redrawn in place; other outputs get a new line when its state changes.
type display struct {
	output       *os.File
	isTerminal   bool
	headingCount int
	// progressState is that of the last progress line, or empty after other output.
	progressState string
}

func newDisplay(output *os.File) *display {
	info, err := output.Stat()
	return &display{output: output, isTerminal: err == nil && info.Mode()&os.ModeCharDevice != 0 && os.Getenv("TERM") != "dumb"}
}

func (d *display) printHeading(title string) {
	d.headingCount++
	d.printText(fmt.Sprintf("\n%d. %s", d.headingCount, title))
}

func (d *display) printLine(format string, arguments ...any) {
	d.printText("   " + fmt.Sprintf(format, arguments...))
}

func (d *display) printText(text string) {
	if d.isTerminal && d.progressState != "" {
		text = eraseLine + text
	}
	d.progressState = ""
	fmt.Fprintln(d.output, text)
}

func (d *display) showProgress(elapsed time.Duration, state string) {
	line := fmt.Sprintf("   %5.1f s  %s", elapsed.Seconds(), state)
	if d.isTerminal {
		fmt.Fprint(d.output, eraseLine+line)
	} else if state != d.progressState {
		fmt.Fprintln(d.output, line)
	}
	d.progressState = state
}

func formatBar(count, totalCount int) string {
	filledWidth := barWidth * count / totalCount
	return fmt.Sprintf("[%s%s] %2d/%d", strings.Repeat("#", filledWidth), strings.Repeat(".", barWidth-filledWidth), count, totalCount)
}

func formatDuration(duration time.Duration) string {
	if duration < time.Second {
		return fmt.Sprintf("%d ms", duration.Milliseconds())
	}
	return fmt.Sprintf("%.1f s", duration.Seconds())
}
