package quorum

import (
	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// Pull is one other server's part in the verification of a store.
type Pull struct {
	// ReplicaKeys is where it is a replica now. RequiredKeys adds those of which it
	// was one in a withheld epoch, if it is still listed.
	ReplicaKeys, RequiredKeys keyspace.Set
	// PastKeys is where it was a replica just before the withheld epochs or in them.
	PastKeys keyspace.Set
	// AwaitedKeys is where it is removed, and may have the last copy of a write that was confirmed in AwaitedEpochs.
	AwaitedKeys   keyspace.Set
	AwaitedEpochs coverage.Interval
	// PulledKeys is where the store has all its records.
	PulledKeys keyspace.Set
	// IndirectKeys is where a pulled server had pulled from it since the restart, so that the store has those records too.
	IndirectKeys keyspace.Set
	// Coverage is what it vouches for, which excludes what it withholds itself.
	Coverage coverage.Map
}

// PullEvidence judges the pulls of a server whose coverage may claim a record that it lacks.
type PullEvidence struct {
	Rules
	// ReplicaCount is the size of a replica set now.
	ReplicaCount int
	Pulls        []Pull
	// RefusedKeys is where a quota refused a pull that all replicas make after a shrink.
	RefusedKeys keyspace.Set
	// IntactKeys is empty unless shrinks are the only cause. It is then where the server
	// is complete through IntactEpoch, the last one before them.
	IntactKeys  keyspace.Set
	IntactEpoch view.Epoch
}

// SelectVerified returns those of keys whose coverage holds again in the view of epoch:
//   - all but SpareCount replicas are complete and pulled, as in a lookup; or
//   - every listed source is pulled, at most FaultCount of them indirectly, and either every awaited one or a source quorum of its epochs; or
//   - the key is intact, and at most SpareCount servers that could be holders are unaccounted for; or
//   - the key is refused, and MinHolderCount replicas are complete. The first of those
//     pulled from a holder, so every record that survived the shrink is on that many again.
func (e *PullEvidence) SelectVerified(keys keyspace.Set, epoch view.Epoch) keyspace.Set {
	var complete, pulled, unaccounted, unpulled []keyspace.Set
	var missing keyspace.Set
	for _, pull := range e.Pulls {
		completeKeys := pull.Coverage.GetKeys(coverage.Interval{Last: epoch}).Intersect(pull.ReplicaKeys)
		complete, pulled = append(complete, completeKeys), append(pulled, completeKeys.Intersect(pull.PulledKeys))
		accounted := pull.Coverage.GetKeys(coverage.Interval{Last: e.IntactEpoch}).Intersect(pull.PulledKeys)
		unaccounted = append(unaccounted, pull.PastKeys.Union(pull.ReplicaKeys).Subtract(accounted))
		unpulledKeys := pull.RequiredKeys.Subtract(pull.PulledKeys)
		unpulled, missing = append(unpulled, unpulledKeys), missing.Union(unpulledKeys.Subtract(pull.IndirectKeys))
		if awaited := pull.AwaitedKeys.Subtract(pull.PulledKeys); !awaited.IsEmpty() {
			missing = missing.Union(awaited.Subtract(e.selectWithSourceQuorum(pull.AwaitedEpochs)))
		}
	}
	missing = missing.Union(keyspace.SelectAtLeast(e.GetSourceQuorum(), unpulled)) // a false report must not replace most pulls
	verified := keyspace.SelectAtLeast(e.GetAbsenceQuorum(e.ReplicaCount), pulled).Union(keys.Subtract(missing))
	verified = verified.Union(e.IntactKeys.Subtract(keyspace.SelectAtLeast(MinHolderCount, unaccounted)))
	return verified.Union(keyspace.SelectAtLeast(MinHolderCount, complete).Intersect(e.RefusedKeys)).Intersect(keys)
}

// selectWithSourceQuorum returns the keys for which the store has every confirmed write of epochs.
func (e *PullEvidence) selectWithSourceQuorum(epochs coverage.Interval) keyspace.Set {
	covering := make([]keyspace.Set, len(e.Pulls))
	for i, pull := range e.Pulls {
		covering[i] = pull.Coverage.GetKeys(epochs).Intersect(pull.PulledKeys)
	}
	return keyspace.SelectAtLeast(e.GetSourceQuorum(), covering)
}
