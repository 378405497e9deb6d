package history

// Outcome is the result of a lookup, or of an announce for one content id.
type Outcome string

// The outcomes.
const (
	Found          Outcome = "found"
	NotFound       Outcome = "not_found"
	VersionRefused Outcome = "version_refused"
	// Unavailable also stands for a timeout or any other error of a lookup.
	Unavailable Outcome = "unavailable"

	Stored Outcome = "stored"
	// Unconfirmed also stands for a timeout or any other error of an announce.
	Unconfirmed Outcome = "unconfirmed"

	// Aborted ends a call whose own peer the runner stopped, or that was in
	// flight at the end of the run. It counts in no success rate.
	Aborted Outcome = "aborted"
)

// AnnounceStart is emitted just before a provider is asked to announce, and
// before a record is planted.
type AnnounceStart struct {
	Provider Peer `json:"provider"`
	// Call pairs the event with its AnnounceEnd. It is unique per provider.
	Call     uint64    `json:"call"`
	Contents []Content `json:"contents"`
}

// AnnounceEnd is emitted just after an announce returns. A planted record has none.
type AnnounceEnd struct {
	Provider Peer   `json:"provider"`
	Call     uint64 `json:"call"`
	// Results names each content id of the call once.
	Results []AnnounceResult `json:"results"`
	// HasFailed means that the call returned an error, so the provider may not have saved the ids.
	HasFailed bool `json:"failed,omitempty"`
}

// AnnounceResult is the result shared by some content ids of one announce.
type AnnounceResult struct {
	Contents []Content `json:"contents"`
	// Outcome is Stored, Unconfirmed or Aborted.
	Outcome Outcome `json:"outcome"`
	// HoldersV1 and HoldersV2 are the holder counts that the provider
	// reported; the minimum, if the ids differ. 0 in both means not reported.
	HoldersV1 int `json:"holders_v1,omitempty"`
	HoldersV2 int `json:"holders_v2,omitempty"`
	// Expiry is the confirmed expiry. It is required with Stored.
	Expiry Time `json:"expiry,omitempty"`
}

// BulkAnnounce is emitted just after an announce of ids that no other event names.
type BulkAnnounce struct {
	Provider Peer `json:"provider"`
	Start    Time `json:"start"`
	// Scheduled is when the call was due. It starts later if the provider is stopped or busy with the previous one.
	Scheduled Time `json:"scheduled,omitempty"`
	// Group is the scenario's name for the ids.
	Group            string `json:"group,omitempty"`
	StoredCount      int    `json:"stored,omitempty"`
	UnconfirmedCount int    `json:"unconfirmed,omitempty"`
}

// BulkBacklog is emitted at the end of a run, for each provider with background ids whose call
// has not returned, or has not started.
type BulkBacklog struct {
	Provider Peer   `json:"provider"`
	Group    string `json:"group"`
	Count    int    `json:"count"`
}

// Withdrawal is emitted just after a provider has withdrawn content ids. A
// provider that only stops or goes offline has none.
type Withdrawal struct {
	Provider Peer      `json:"provider"`
	Contents []Content `json:"contents"`
	// HasFailed means that the call returned an error, so the ids may or may not be withdrawn.
	HasFailed bool `json:"failed,omitempty"`
	// HasUnprovided means that the provider reported some of the ids as not in its catalog.
	HasUnprovided bool `json:"unprovided,omitempty"`
	// IsImmediate marks a signed withdrawal, which ends the records' promise from the call's Start
	// on, and hides them. Otherwise they are only no longer renewed.
	IsImmediate bool `json:"immediate,omitempty"`
	Start       Time `json:"start,omitempty"`
}

// WithdrawalStatus is emitted just after a provider has reported its pending withdrawals.
type WithdrawalStatus struct {
	Provider Peer `json:"provider"`
	// Start is when the status was requested.
	Start        Time `json:"start"`
	PendingCount int  `json:"pending,omitempty"`
}

// LeaseSigned is emitted when a provider signs a record lease, for an announce
// or a renewal, before the lease is sent. It may cover any id that the
// provider has announced and not withdrawn. A runner that cannot observe every
// signature emits none and leaves Header.SignedLeasesRecorded false.
type LeaseSigned struct {
	Provider  Peer     `json:"provider"`
	Expiry    Time     `json:"expiry"`
	Addresses []string `json:"addresses,omitempty"`
}

// LeaseConfirmed is emitted just after a provider reports that a renewal or a
// background retry is confirmed in every required keyspace. It has the force
// of Stored.
type LeaseConfirmed struct {
	Provider Peer `json:"provider"`
	// Start is an instant at or before the signing of the lease.
	Start  Time `json:"start"`
	Expiry Time `json:"expiry"`
	// Contents are the confirmed ids. Empty means every id that was reported
	// stored before Start, was unexpired then, and has not been withdrawn.
	Contents []Content `json:"contents,omitempty"`
}

// Lookup is emitted once for every scheduled lookup, when it ends.
type Lookup struct {
	// Scheduled is when the open-loop load generator was due to start the call.
	// The call must not start earlier.
	Scheduled Time `json:"scheduled"`
	// FirstProvider is when the first provider was delivered. 0 means at the end.
	FirstProvider Time    `json:"first_provider,omitempty"`
	Reader        Peer    `json:"reader"`
	Version       Version `json:"version"`
	Content       Content `json:"content"`
	// Outcome is Found, NotFound, Unavailable, VersionRefused or Aborted.
	Outcome Outcome `json:"outcome"`
	// IsPartial is the reader's mark on a Found that may lack providers or their newest addresses.
	IsPartial bool `json:"partial,omitempty"`
	// IsReaderIsolated means that, at the start of the call, the lab's links had separated
	// the reader from every address that it knows since its disk was empty.
	IsReaderIsolated bool `json:"reader_isolated,omitempty"`
	// IsRefusedLocally is the reader's mark on an Unavailable for which it asked no server.
	IsRefusedLocally bool `json:"refused_locally,omitempty"`
	// IsFinal marks a lookup of a tracked record after the load. Its answer is judged,
	// but it counts in no success rate and no latency.
	IsFinal bool `json:"final,omitempty"`
	// HopCount and RequestCount are those of lookup.Result.
	HopCount     int `json:"hops,omitempty"`
	RequestCount int `json:"requests,omitempty"`
	// Reason is the reader's explanation of Unavailable.
	Reason string `json:"reason,omitempty"`
	// Positions has the key's position in v1 and in v2, as 64 hex digits. It is needed
	// only with Unavailable, which no hold excuses without it.
	Positions []string `json:"positions,omitempty"`
	// Providers is the result.
	Providers []ProviderRecord `json:"providers,omitempty"`
	// StreamedOnly has the records that were delivered before the end, and that the result has dropped or replaced.
	StreamedOnly []ProviderRecord `json:"streamed_only,omitempty"`
}

// ProviderRecord is one provider as a lookup returned it.
type ProviderRecord struct {
	// Provider is UnknownPeer for a peer id that the runner never created.
	Provider Peer `json:"provider"`
	// Expiry has the same rounding as in LeaseSigned and AnnounceResult.
	Expiry    Time     `json:"expiry"`
	Addresses []string `json:"addresses,omitempty"`
}
