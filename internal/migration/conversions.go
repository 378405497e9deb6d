package migration

import (
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/view"
)

// serverSoftware is what a server ran at its last reading in this term.
type serverSoftware struct {
	isNew bool
	epoch view.Epoch
}

// countConversions returns the servers that ran old software at an earlier reading and
// now run the new one, and the reverse. Only an identity tells them from newcomers.
func (g *governor) countConversions(observation *policy.Observation) (converted tally) {
	if g.servers == nil {
		g.servers = map[identity.PeerID]serverSoftware{}
	}
	for i := range observation.Servers {
		server := &observation.Servers[i]
		if !isReporting(g.parameters, server) {
			continue
		}
		isNew := server.Software >= newVersion && (server.Listed.Contains(newVersion) || !server.Suspected.Contains(newVersion))
		switch earlier, isKnown := g.servers[server.Endpoint.ID]; {
		case !isKnown || earlier.isNew == isNew:
		case isNew:
			converted.old++
		default:
			converted.new++
		}
		g.servers[server.Endpoint.ID] = serverSoftware{isNew, observation.Epoch}
	}
	for id, software := range g.servers {
		if observation.Epoch.Since(software.epoch) > g.getRetention() {
			delete(g.servers, id)
		}
	}
	return converted
}
