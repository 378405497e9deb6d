package workqueue

import (
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The test runs in a child process, because the slack cannot be restored for each thread.
func TestRelaxMonitorSetsTheSlackOfOtherThreads(t *testing.T) {
	const childVariable = "WAYFERN_TEST_SLACK_CHILD"
	if os.Geteuid() != 0 {
		t.Skip("a test binary with cgo needs CAP_SYS_NICE")
	}
	if os.Getenv(childVariable) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("the child failed with %v: %s", err, output)
		}
		return
	}
	runtime.LockOSThread()
	relaxed := make(chan struct{})
	go func() {
		defer close(relaxed)
		RelaxMonitor()
	}()
	<-relaxed
	if slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err != nil || time.Duration(slack) != timerSlack {
		t.Errorf("the slack is %d ns with error %v, expected %s", slack, err, timerSlack)
	}
}
