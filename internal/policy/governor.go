package policy

import (
	"time"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// Server is what the leader knows of a member or suspect of the base keyspace.
type Server struct {
	Endpoint identity.Endpoint
	// Listed is the keyspaces that list the server.
	Listed keyspace.Versions
	// Suspected is the keyspaces that removed it in a suspected split.
	Suspected keyspace.Versions
	// Software is that of its last renewal, or without HasReport the highest version that lists it.
	Software keyspace.Version
	// Silence is the time since this leader received its last renewal, or since
	// the leader was elected if HasReport is false.
	Silence time.Duration
	// Report came with its last renewal to this leader, if HasReport is true.
	Report    census.Report
	HasReport bool
}

// Observation is the leader's input to a Governor.
type Observation struct {
	// Epoch is the latest committed epoch, and the only clock that outlasts a term.
	Epoch view.Epoch
	// EpochLag is the real time of this term, up to that commit, that epochs omit: the duration of its commits.
	EpochLag time.Duration
	// Policy is the latest committed policy.
	Policy *Policy
	// IsInstalled means that no server can hold a lease under an older policy.
	IsInstalled bool
	// IsEnforced means that fewer than 3 servers, leased or not, can acknowledge writes
	// under an older policy. They can neither confirm a write nor pass a policy check.
	IsEnforced bool
	// IsRebuilt means that the history began with a rebuild, so an empty state is not that of a new network.
	IsRebuilt bool
	// LeaderAge is the time since this leader was elected.
	LeaderAge time.Duration
	// OutageEpoch is the last epoch before this term if the time without a leader may
	// have exceeded a lease and a reading interval, or else 0.
	OutageEpoch view.Epoch
	// ShortageEnds has, for each keyspace, when it last regained F+3 members before this
	// term, or 0 if all writes of that time have expired.
	ShortageEnds [keyspace.MaxVersion + 1]view.Epoch
	// SuspectCounts has the suspects of each keyspace, including those that Servers omits after WriteGrace.
	SuspectCounts [keyspace.MaxVersion + 1]int
	// Servers is in ascending order of position.
	Servers []Server
}

// Governor decides the policies. It runs on the Raft leader, which replicates
// its state as opaque bytes, empty at first. Nothing else outlasts a term of
// leadership. Coordinators without one never change the policy.
type Governor interface {
	// Advance runs once per epoch. It returns the new state and, only if
	// observation.IsInstalled, possibly the next policy. Both commit together.
	Advance(state []byte, observation *Observation) ([]byte, *Policy, error)
	// Execute runs an operator's verified command and returns the new state.
	Execute(state []byte, observation *Observation, command *Command) ([]byte, error)
	// Describe returns the status for operators, as JSON.
	Describe(state []byte, observation *Observation) ([]byte, error)
}
