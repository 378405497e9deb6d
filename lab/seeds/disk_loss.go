package seeds

import (
	"encoding/hex"
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/history"
)

const neverLost = history.Time(math.MaxInt64)

// disk is one data directory of a server.
type disk struct {
	position keyspace.Position
	// version is that of the last software that has run on it.
	version history.Version
	// lossTime is that of the crash after which it was never used again, or of its replacement.
	startTime, lossTime history.Time
	// leaveTime is that of a graceful stop without a return.
	leaveTime history.Time
}

// listDisks returns the disks of all servers.
func listDisks(events []history.Event) (disks []*disk) {
	current := map[history.Peer]*disk{}
	for _, event := range events {
		if stop := event.PeerStop; stop != nil && current[stop.Peer] != nil {
			if stop.Graceful {
				current[stop.Peer].leaveTime = event.Time
			} else {
				current[stop.Peer].lossTime = event.Time
			}
		}
		start := event.PeerStart
		if start == nil || start.Role != history.RoleServer {
			continue
		}
		d := current[start.Peer]
		if d != nil && start.Disk != history.DiskKept {
			d.lossTime, d = min(d.lossTime, d.leaveTime), nil
		}
		if d == nil {
			d = &disk{startTime: event.Time}
			_, _ = hex.Decode(d.position[:], []byte(start.Position)) // the checker reports an invalid one
			current[start.Peer], disks = d, append(disks, d)
		}
		d.version, d.lossTime, d.leaveTime = start.Version, neverLost, neverLost
	}
	return disks
}

// destroysMajority reports whether the run destroys most disks that were the replicas of some key at
// one time: 11 of 20. No proof of absence survives that, since a record may have been on those alone.
func destroysMajority(events []history.Event) bool {
	disks := listDisks(events)
	for _, first := range disks {
		for version := history.V1; version <= first.version && first.lossTime != neverLost; version++ {
			members := slices.DeleteFunc(slices.Clone(disks), func(d *disk) bool {
				return d.version < version || d.startTime > first.lossTime || min(d.lossTime, d.leaveTime) < first.lossTime
			})
			if slices.ContainsFunc(members, func(d *disk) bool { return hasLostMajority(members, d.position) }) {
				return true
			}
		}
	}
	return false
}

func hasLostMajority(members []*disk, key keyspace.Position) bool {
	replicas := slices.SortedFunc(slices.Values(members), func(a, b *disk) int { return key.CompareDistance(&a.position, &b.position) })
	replicas = replicas[:min(len(replicas), keyspace.ReplicaCount)]
	replicaCount := len(replicas)
	return 2*len(slices.DeleteFunc(replicas, func(d *disk) bool { return d.lossTime == neverLost })) > replicaCount
}
