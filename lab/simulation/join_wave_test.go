package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
)

// startJoinWave returns absent content near which each epoch lists one more server. The
// round trip of the old client is four epochs.
func (n *network) startJoinWave() []byte {
	t, reader, absent := n.t, n.oldClient, n.newContents(1)
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		if from == reader.Endpoint || to == reader.Endpoint {
			return 2 * n.Config.EpochInterval, true
		}
		return time.Millisecond, true
	}
	options := lookup.Options{Timeout: 2 * n.Config.RequestTimeout}
	expectOutcomeOrReport(t, n.findWithOptions(reader, absent[0], options), lookup.NotFound)
	// The region does not split, since its other half stays small.
	half, memberCount := keyspace.NewPrefix(simulation.GetScheme(oldVersion).Locate(absent[0]), 1), keyspace.ReplicaCount/2
	var addServer func()
	addServer = func() {
		memberCount++
		n.fillPrefix(half, memberCount)
		reader.Host.AfterFunc(n.Config.EpochInterval, addServer)
	}
	addServer()
	n.Run(time.Second)
	return absent[0]
}

func TestDistantReaderProvesAbsenceUnderASupersededView(t *testing.T) {
	runWithSeeds(t, []uint64{3, 5, 7}, func(t *testing.T, seed uint64) {
		n := newSeededNetwork(t, seed, 20, 0)
		n.expectOutcome(n.oldClient, n.startJoinWave(), lookup.NotFound)
	})
}

// The holders are the latest replicas to join, so the reader's cached view has none of them.
func TestSupersededViewsHideNoRecordOnThreeCutOffHolders(t *testing.T) {
	n := newNetwork(t, 20, 0)
	content := n.startJoinWave()
	n.Run(time.Second)
	replicas := n.getReplicas(oldVersion, content)
	holders := slices.DeleteFunc(n.getServers(), func(server *simulation.Node) bool {
		return !slices.Contains(replicas, server) || !server.Peer.GetHolder(oldVersion).Member.IsLeased()
	})
	holders = holders[len(holders)-3:]
	n.plant(content, holders)
	n.Partition(holders)
	n.expectOutcome(n.oldClient, content, lookup.Unavailable, lookup.Found)
}

func TestDistantReaderProvesAbsenceWhileEachEpochHasAJoin(t *testing.T) {
	n := newNetwork(t, 20, 0)
	result := n.findWithOptions(n.oldClient, n.startJoinWave(), lookup.Options{Timeout: 2 * n.Config.RequestTimeout})
	knownbug.ExpectFailure(t, 12, func(t testing.TB) { expectOutcomeOrReport(t, result, lookup.NotFound) })
}
