package peer

import (
	"log/slog"
	"net/netip"

	"github.com/wayfern/wayfern/internal/admission"
	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
)

// Software is what distinguishes the old binary from the new one.
type Software struct {
	// Schemes is in ascending order of version, starting with the base keyspace.
	Schemes []record.Scheme
	// NewDelegate, if not nil, returns a server's handler of delegated requests.
	NewDelegate func(*Peer) host.Handler
	// Release names the build. Only software of the base version discloses it.
	Release string
}

// Version returns the highest version of the software.
func (s Software) Version() keyspace.Version { return s.Schemes[len(s.Schemes)-1].Version() }

// Config is what a peer is made of.
type Config struct {
	// Network starts as the network file. The peer keeps it at the latest revision.
	Network *config.Network
	// OnRevision, if not nil, runs after Network has changed.
	OnRevision func()
	Software   Software
	Key        identity.Key
	// Address is where others reach a server. A client leaves it zero.
	Address netip.AddrPort
	// GetCertificate, if not nil, returns a server's present certificate, or nil.
	GetCertificate func() *admission.Certificate
	// Stores has a server's store for each scheme. A client leaves it empty.
	Stores map[keyspace.Version]store.Records
	// IntactStores is those for which membership.Config.IsStoreIntact holds.
	IntactStores keyspace.Versions
	Catalog      store.Catalog
	// State keeps the latest policy and some contacts across restarts.
	State store.Cache
	// ProviderAddresses are the binary multiaddrs in this peer's records.
	ProviderAddresses [][]byte
	// MaxAnnounceRate is announce.Config.MaxRate.
	MaxAnnounceRate int
	Logger          *slog.Logger
}

// KeyspaceStatus is a peer's state in one keyspace. A client has only Keyspace
// and ContactCount.
type KeyspaceStatus struct {
	Keyspace keyspace.Version `json:"keyspace"`
	// ContactCount is the live entries of the routing table.
	ContactCount int `json:"contact_count"`
	EntryCount   int `json:"entry_count"`
	// MaxEntryCount is the store's quota, or 0.
	MaxEntryCount int `json:"max_entry_count,omitempty"`
	// QuotaRatio is as in store.Records, or nil without those quotas.
	QuotaRatio *float64 `json:"-"`
	// WriteError says why the store has lately refused a write.
	WriteError string `json:"write_error,omitempty"`
	// ViewEpoch and MemberCount describe the server's region.
	ViewEpoch   view.Epoch `json:"view_epoch"`
	MemberCount int        `json:"member_count"`
	IsLeased    bool       `json:"is_leased"`
	IsSettled   bool       `json:"is_settled"`
	// LeaseError says why a server without a lease did not get one.
	LeaseError string `json:"lease_error,omitempty"`
	// IsCaughtUp means that the server has made every copy that is due.
	IsCaughtUp bool `json:"is_caught_up"`
	// VerificationError says why the server has long withheld its coverage.
	VerificationError string `json:"verification_error,omitempty"`
	// RepairByteCount and RepairRecordCount are as in reconcile.Traffic.
	RepairByteCount   int64 `json:"repair_byte_count"`
	RepairRecordCount int64 `json:"repair_record_count"`
}

// Status is a snapshot of a peer.
type Status struct {
	// IsReady means that the routing tables are bootstrapped and, on a server,
	// that it is leased, settled and caught up in every keyspace.
	IsReady       bool                           `json:"is_ready"`
	Policy        *policy.Policy                 `json:"-"`
	Keyspaces     []KeyspaceStatus               `json:"keyspaces"`
	ProvidedCount int                            `json:"provided_count"`
	Provider      announce.Status                `json:"provider"`
	Configuration membership.ConfigurationStatus `json:"configuration"`
	// UpgradeNotice is nil unless the peer has the base version and a dwell has begun.
	UpgradeNotice *policy.UpgradeNotice `json:"-"`
}
