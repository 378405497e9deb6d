package cli

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wayfern/wayfern/internal/config"
)

func TestStalledLogBlocksNoCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		logger, startTime := newLogger(output, config.Peer{}), time.Now()
		for index := range 2 * maxPendingLineCount {
			logger.Info("line", "index", index)
		}
		if elapsed := time.Since(startTime); elapsed != logWriteTimeout {
			t.Errorf("the caller waited for %v, expected %v", elapsed, logWriteTimeout)
		}
		lines := bufio.NewScanner(reader)
		for index := range maxPendingLineCount {
			if !lines.Scan() || !strings.HasSuffix(lines.Text(), fmt.Sprint("index=", index)) {
				t.Fatalf("line %d is %q", index, lines.Text())
			}
		}
	})
}
