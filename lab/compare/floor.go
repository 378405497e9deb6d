package compare

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/world"
)

// absenceQuorum is the replicas whose answers prove that a key is absent.
const absenceQuorum = keyspace.ReplicaCount - quorum.SpareCount

// computeFloors returns the lookups among samples with the least latency that
// the links permit: the RTT to the nearest of the key's 20 closest running
// servers for a provider, and to the 18th nearest for absence. It uses the old
// keyspace, whose positions are the peer's too.
func computeFloors(recording *Recording, samples []sample) []sample {
	floors := slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return s.kind == kindAnnounce })
	slices.SortFunc(floors, func(a, b sample) int { return cmp.Compare(a.start, b.start) })
	// positions has that of each of running.
	var running []history.Peer
	var positions []keyspace.Position
	events, scheme := recording.Events, world.GetScheme(world.OldVersion)
	for i := range floors {
		floor := &floors[i]
		for ; len(events) > 0 && events[0].Time <= floor.start; events = events[1:] {
			if start := events[0].PeerStart; start != nil && start.Role == history.RoleServer {
				running, positions = append(running, start.Peer), append(positions, recording.Keys[start.Peer].NewKey().ID().Position())
			} else if stop := events[0].PeerStop; stop != nil {
				if index := slices.Index(running, stop.Peer); index >= 0 {
					running, positions = slices.Delete(running, index, index+1), slices.Delete(positions, index, index+1)
				}
			}
		}
		var roundTrips []time.Duration
		for _, index := range world.SelectClosest(scheme.Locate(world.NewMultihash(world.Content(floor.content))), positions) {
			roundTrips = append(roundTrips, 2*recording.Links.GetBaseDelay(world.Packet{From: world.NodeID(floor.caller), To: world.NodeID(running[index])}))
		}
		floor.hopCount, floor.requestCount = 0, 0
		slices.Sort(roundTrips)
		if rank := map[callKind]int{kindFound: 1, kindNotFound: absenceQuorum}[floor.kind]; len(roundTrips) > 0 {
			floor.latency = roundTrips[min(rank, len(roundTrips))-1]
		}
	}
	return floors
}
