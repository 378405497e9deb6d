package flow

import (
	"testing"
	"time"
)

func TestPacerFollowsMostReplies(t *testing.T) {
	var p Pacer
	for index := range 100 {
		if p.AddReply(index%2 == 0, time.Second); p.GetInterval(time.Second) != 0 {
			t.Fatal("one late reply in two delays requests")
		}
	}
	for range 100 {
		p.AddReply(true, 2*time.Second)
	}
	if interval := p.GetInterval(time.Second); interval != time.Second || !p.IsCongested(time.Second) || p.IsCongested(2*time.Second) {
		t.Errorf("the interval is %v after late replies, expected 1s and congestion until the last of them", interval)
	}
	for range 4 {
		p.AddReply(false, 3*time.Second)
	}
	if interval := p.GetInterval(time.Second); interval != 0 {
		t.Errorf("the interval is %v after 4 prompt replies, expected 0", interval)
	}
}

func TestPacerTellsDeadServersFromCongestion(t *testing.T) {
	var p Pacer
	p.AddReply(false, 2*time.Second)
	for range 10 {
		p.AddTimeout(time.Second, 4*time.Second)
	}
	if p.IsCongested(0) {
		t.Error("timeouts count as congestion although another server has replied promptly meanwhile")
	}
	for range minPacedLevel {
		p.AddTimeout(3*time.Second, 6*time.Second)
	}
	if !p.IsCongested(0) {
		t.Error("timeouts without any prompt reply do not count as congestion")
	}
	var refused Pacer
	if refused.AddRefusal(time.Second); !refused.IsCongested(0) {
		t.Error("a refusal does not count as congestion")
	}
}
