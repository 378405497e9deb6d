package lookup_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// Each epoch lists one more server, and the reader's round trip is four epochs.
func TestDistantReaderProvesAbsenceWhileEachEpochHasAJoin(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	reader, absent := n.OldClient, n.NewContents(1)
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		if from == reader.Endpoint || to == reader.Endpoint {
			return 2 * n.Config.EpochInterval, true
		}
		return time.Millisecond, true
	}
	options := lookup.Options{Timeout: 2 * n.Config.RequestTimeout}
	simtest.ExpectOutcomeOrReport(t, findWithOptions(n, reader, absent[0], options), lookup.NotFound)
	// The region does not split, since its other half stays small.
	half, memberCount := keyspace.NewPrefix(simulation.GetScheme(simtest.OldVersion).Locate(absent[0]), 1), keyspace.ReplicaCount/2
	var addServer func()
	addServer = func() {
		memberCount++
		n.FillPrefix(half, memberCount)
		reader.Host.AfterFunc(n.Config.EpochInterval, addServer)
	}
	addServer()
	n.Run(time.Second)
	result := findWithOptions(n, reader, absent[0], options)
	knownbug.ExpectFailure(t, 12, func(t testing.TB) { simtest.ExpectOutcomeOrReport(t, result, lookup.NotFound) })
}
