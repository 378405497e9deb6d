package compare

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/world"
)

// absenceQuorum is the replicas whose answers prove that a key is absent.
const absenceQuorum = keyspace.ReplicaCount - 2

// computeFloors returns the lookups among samples with the least latency that
// the links permit: the RTT to the nearest of the key's 20 closest running
// servers for a provider, and to the 18th nearest for absence. It uses the old
// keyspace, whose positions are the peer's too.
func computeFloors(recording *Recording, samples []sample) []sample {
	floors := slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return s.kind == kindAnnounce })
	slices.SortFunc(floors, func(a, b sample) int { return cmp.Compare(a.start, b.start) })
	running, events, scheme := map[history.Peer]*keyspace.Position{}, recording.Events, world.GetScheme(world.OldVersion)
	for i := range floors {
		floor := &floors[i]
		for ; len(events) > 0 && events[0].Time <= floor.start; events = events[1:] {
			if start := events[0].PeerStart; start != nil && start.Role == history.RoleServer {
				running[start.Peer] = new(recording.Keys[start.Peer].NewKey().ID().Position())
			} else if stop := events[0].PeerStop; stop != nil {
				delete(running, stop.Peer)
			}
		}
		position := scheme.Locate(world.NewMultihash(world.Content(floor.content)))
		servers := slices.SortedFunc(maps.Keys(running), func(a, b history.Peer) int { return position.CompareDistance(running[a], running[b]) })
		var roundTrips []time.Duration
		for _, server := range servers[:min(len(servers), keyspace.ReplicaCount)] {
			roundTrips = append(roundTrips, 2*recording.Links.GetBaseDelay(world.Packet{From: world.NodeID(floor.caller), To: world.NodeID(server)}))
		}
		slices.Sort(roundTrips)
		if rank := map[callKind]int{kindFound: 1, kindNotFound: absenceQuorum}[floor.kind]; len(roundTrips) > 0 {
			floor.latency = roundTrips[min(rank, len(roundTrips))-1]
		}
	}
	return floors
}
