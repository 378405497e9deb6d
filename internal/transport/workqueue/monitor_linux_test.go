package workqueue

import (
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// runInChild runs a test that changes the whole process in a child, and reports whether this is the parent.
func runInChild(t *testing.T) (isParent bool) {
	const childVariable = "WAYFERN_TEST_CHILD"
	if os.Getenv(childVariable) != "" {
		return false
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("the child failed with %v: %s", err, output)
	}
	return true
}

func TestRelaxMonitorSetsTheSlackOfOtherThreads(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a test binary with cgo needs CAP_SYS_NICE")
	}
	if runInChild(t) {
		return
	}
	runtime.LockOSThread()
	relaxed := make(chan struct{})
	go func() {
		defer close(relaxed)
		relaxMonitor()
	}()
	<-relaxed
	if slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err != nil || time.Duration(slack) != timerSlack {
		t.Errorf("the slack is %d ns with error %v, expected %s", slack, err, timerSlack)
	}
}
