package history

import (
	"time"

	"github.com/wayfern/wayfern/internal/callstats"
)

// Holders lists the running servers whose disks hold one record in one
// keyspace. Emit it for tracked records, periodically and just before each
// fault, once per keyspace and also when the list is empty. Event.Time is the
// end of the sampling.
type Holders struct {
	Content  Content `json:"content"`
	Provider Peer    `json:"provider"`
	Keyspace Version `json:"keyspace"`
	// Position is the key's position in Keyspace, as 64 hex digits.
	Position string `json:"position"`
	// Holders must include every holder among the 20 closest running servers.
	Holders []Peer `json:"holders,omitempty"`
	// WithdrawalHolders has the sampled servers whose copies are all withdrawn.
	WithdrawalHolders []Peer `json:"withdrawal_holders,omitempty"`
	// Expiry is the earliest expiry among the listed copies. With 0, the list
	// cannot establish that the record is stored.
	Expiry Time `json:"expiry,omitempty"`
	// Round, if not 0, marks a partial list from one machine. Lists with equal
	// Round, Content, Provider and Keyspace are united.
	Round int `json:"round,omitempty"`
	// Planted means that the runner has just written the record directly to
	// exactly these holders. AnnounceStart, and LeaseSigned if leases are
	// recorded, come before the write.
	Planted bool `json:"planted,omitempty"`
}

// ProbeSite is where a privacy probe searched for multihashes.
type ProbeSite string

// The probe sites.
const (
	// SiteV2Message is a decrypted message of the v2 keyspace.
	SiteV2Message ProbeSite = "v2_message"
	// SiteV2Store is a server's v2 store.
	SiteV2Store ProbeSite = "v2_store"
	// SiteNewPeerMessage is any message that a new peer sends for its own
	// lookup or announce. A multihash there is a violation only in new-only
	// with v2 complete; the checker works out when that is.
	SiteNewPeerMessage ProbeSite = "new_peer_message"
)

// PrivacyProbe reports a search for the multihashes of the run. Emit one with
// Leaked at the time of each sighting, and one without it now and then, so that
// the report can tell a clean run from one that was never probed.
type PrivacyProbe struct {
	Site ProbeSite `json:"site"`
	// Peer is the sender of the messages or the owner of the store.
	Peer Peer `json:"peer"`
	// Inspected counts the messages or entries searched since the last probe.
	Inspected int `json:"inspected"`
	// Leaked lists the content ids whose multihash was seen.
	Leaked []Content `json:"leaked,omitempty"`
}

// Traffic is what one provider sent for announces and renewals in the time bin
// that ends at Event.Time. Emit it for every bin with traffic. Bins have one
// length throughout a run, normally a second.
type Traffic struct {
	Provider Peer          `json:"provider"`
	Bin      time.Duration `json:"bin"`
	Bytes    int64         `json:"bytes,omitempty"`
	Requests int64         `json:"requests,omitempty"`
	// Destinations counts distinct remote peers.
	Destinations int `json:"destinations,omitempty"`
}

// UsageShares are parts of the sent bytes and of the CPU time of all nodes.
type UsageShares struct {
	// CoordinatorBytes and CoordinatorCPUTime are those of the coordinators.
	CoordinatorBytes   int64         `json:"coordinator_bytes,omitempty"`
	CoordinatorCPUTime time.Duration `json:"coordinator_cpu,omitempty"`
	// WriteBytes is the requests and replies of writes, and ClientCallBytes those
	// of the other calls that clients make. Only the simulator counts them.
	WriteBytes      int64 `json:"write_bytes,omitempty"`
	ClientCallBytes int64 `json:"client_call_bytes,omitempty"`
	// Syncs is counted only on real processes.
	Syncs SyncCounts `json:"syncs,omitzero"`
}

// AddShares adds other to s.
func (s *UsageShares) AddShares(other UsageShares) {
	s.CoordinatorBytes += other.CoordinatorBytes
	s.CoordinatorCPUTime += other.CoordinatorCPUTime
	s.WriteBytes += other.WriteBytes
	s.ClientCallBytes += other.ClientCallBytes
	s.Syncs.Add(other.Syncs)
}

// Usage is what the nodes of one machine have used since the origin.
type Usage struct {
	Machine int `json:"machine,omitempty"`
	// PeerCount and ResidentBytes are the running servers and clients, and the
	// memory of all nodes, at the time of the event.
	PeerCount     int           `json:"peers,omitempty"`
	ResidentBytes int64         `json:"resident_bytes,omitempty"`
	SentBytes     int64         `json:"sent_bytes,omitempty"`
	CPUTime       time.Duration `json:"cpu,omitempty"`
	UsageShares
	Calls callstats.Totals `json:"calls,omitempty"`
	// Host is nil in the simulator.
	Host *HostUsage `json:"host,omitempty"`
	// ReadyTime is when all peers of the machine were first ready, or 0.
	ReadyTime Time `json:"ready,omitempty"`
	// IsLast marks the end of the machine's history. PlanDigest then hashes the
	// starts, stops and faults of the whole network, as this machine planned them.
	IsLast     bool   `json:"last,omitempty"`
	PlanDigest uint64 `json:"plan_digest,omitempty"`
}

// Preload is ids that no other event names. Before the load starts, each has a copy
// on its 20 closest servers in both keyspaces.
type Preload struct {
	IDCount int `json:"ids"`
	// The sizes are those of one encoded copy, without its lease.
	V1EntrySize int `json:"v1_entry_bytes"`
	V2EntrySize int `json:"v2_entry_bytes"`
}

// Window names the period from Event.Time to End, which the report summarizes.
type Window struct {
	Name string `json:"name"`
	End  Time   `json:"end"`
}

// Members is emitted when a poll of the coordinators shows that a count has changed.
type Members struct {
	// ListedCount is the members of v1, and UpgradedCount the servers that count toward adoption.
	ListedCount   int `json:"listed"`
	UpgradedCount int `json:"upgraded"`
}
