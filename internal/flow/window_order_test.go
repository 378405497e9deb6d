package flow

import "testing"

func TestSubmitFirstPrecedesWaitingTasks(t *testing.T) {
	var window Window
	var releaseRunning func()
	order := ""
	window.Submit(1, func(release func()) { releaseRunning = release })
	window.Submit(1, func(release func()) { order += "b"; release() })
	window.SubmitFirst(1, func(release func()) { order += "a"; release() })
	if releaseRunning(); order != "ab" {
		t.Errorf("the tasks started in the order %q, expected %q", order, "ab")
	}
}
