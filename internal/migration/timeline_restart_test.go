package migration

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/policy"
)

func TestTimelineShowsDowngradesButNoRestartOfServers(t *testing.T) {
	s := newSimulation(t, 0, 40, 60)
	s.executeCommand(policy.CommandHold)
	s.setVersion(s.servers[:30], newVersion)
	s.setVersion(s.clients[:45], newVersion)
	s.runFor(2*s.getRetention() + maxStepDelay)
	before := s.getStatus().Timeline
	for _, server := range s.servers[:12] {
		server.isOffline = true
		s.runFor(4 * time.Second)
		server.isOffline, server.counter = false, census.NewCounter(&s.parameters)
		s.runFor(time.Second)
	}
	s.runFor(maxStepDelay)
	timeline := s.getStatus().Timeline
	for _, p := range timeline[len(before)-1:] {
		if p.ServerShare != 0.75 || p.ClientShare != 0.75 {
			t.Errorf("restarts give the point %+v, expected the shares 0.75", p)
		}
	}
	s.setVersion(s.servers[:10], oldVersion)
	s.setVersion(s.clients[:15], oldVersion)
	s.runFor(2*s.getRetention() + maxStepDelay)
	if timeline = s.getStatus().Timeline; timeline[len(timeline)-1].ServerShare != 0.5 || timeline[len(timeline)-1].ClientShare != 0.5 {
		t.Errorf("after downgrades the last point is %+v, expected the shares 0.5", timeline[len(timeline)-1])
	}
}
