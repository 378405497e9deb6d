package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/cli"
)

func TestEchoReportNamesASilentMachine(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux routes all of 127.0.0.0/8")
	}
	t.Parallel()
	hosts := fmt.Sprintf("127.0.%[1]d.1,127.0.%[1]d.2,127.0.%[1]d.3", 1+rand.IntN(254))
	startTime := time.Now().Add(3 * time.Second).Format(time.RFC3339)
	paths := []string{filepath.Join(t.TempDir(), "0.json"), filepath.Join(t.TempDir(), "1.json")}
	var machines sync.WaitGroup
	for index, path := range paths {
		machines.Go(func() {
			output, _ := runCommand(t, cli.ExitSuccess, "echo", "--hosts", hosts, "--index", strconv.Itoa(index), "--start-at", startTime, "--duration=1s", "--timeout=2s", "--rate=100")
			if err := os.WriteFile(path, output, 0o600); err != nil {
				t.Error(err)
			}
		})
	}
	machines.Wait()
	output, _ := runCommand(t, cli.ExitSuccess, append([]string{"echo-report"}, paths...)...)
	for _, expected := range []string{"1 have no result [2]", "Silent pairs: 2 of the 3"} {
		if !strings.Contains(string(output), expected) {
			t.Errorf("the report lacks %q:\n%s", expected, output)
		}
	}
}

func TestInvalidEchoFlagsAreRefused(t *testing.T) {
	valid := []string{"echo", "--hosts=127.0.0.1", "--index=0", "--start-at", time.Now().Add(time.Hour).Format(time.RFC3339)}
	for expected, arguments := range map[string][]string{
		"expected at least 2":           {},
		"127.0.0.1 twice":               {"--hosts=127.0.0.1"},
		"--index is 2":                  {"--hosts=127.0.0.2", "--index=2"},
		"--rate is 0":                   {"--hosts=127.0.0.2", "--rate=0"},
		"--size is 8":                   {"--hosts=127.0.0.2", "--size=8"},
		"--port is 0":                   {"--hosts=127.0.0.2", "--port=0"},
		"are 0s, 10s and 30s":           {"--hosts=127.0.0.2", "--duration=0s"},
		"expected a time in the future": {"--hosts=127.0.0.2", "--start-at=2020-01-01T00:00:00Z"},
	} {
		if _, message := runCommand(t, cli.ExitUsage, append(valid[:len(valid):len(valid)], arguments...)...); !strings.Contains(message, expected) {
			t.Errorf("the error is %q, expected %q in it", message, expected)
		}
	}
}
