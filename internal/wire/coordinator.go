package wire

import (
	"net/netip"

	"github.com/wayfern/wayfern/internal/admission"
	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
)

// Disk names a server's disk in one keyspace. Membership, leases and
// incarnations are separate for each keyspace.
type Disk struct {
	Keyspace    keyspace.Version
	Incarnation uint64
	// Counter is durable on the server before it is sent. It rises after every
	// grant and before every Leave.
	Counter uint64
}

// Code implements codec.Value.
func (m *Disk) Code(c *codec.Codec) {
	m.Keyspace.Code(c)
	codec.Uint(c, &m.Incarnation)
	codec.Uint(c, &m.Counter)
}

// Renew asks the leader to list the caller and grant it a lease. The reply is
// a Grant, a Redirect, or FailureStaleDisk if this incarnation has reported a
// higher counter before.
type Renew struct {
	Disk Disk
	// Address is where the caller listens.
	Address netip.AddrPort
	// Software is the caller's software version.
	Software keyspace.Version
	// ViewEpoch, PolicySequence and RevisionSequence name what the caller has.
	ViewEpoch        view.Epoch
	PolicySequence   uint64
	RevisionSequence uint64
	// TimestampTime is that of the caller's policy.Timestamp, or 0.
	TimestampTime int64
	// Certificate is nil if the caller has none, or its last grant has shown that it is recorded.
	Certificate *admission.Certificate
	// Report is sent in the base keyspace only.
	Report census.Report
	// NeedsDialBack means that the caller has just started, or has received no request for a long time.
	// It then gets a lease only if it answers at Address, as for a new listing.
	NeedsDialBack bool
	// Companion, if not nil, renews the lease of another keyspace as well.
	Companion *CompanionRenewal
	// Witness is nil in a request that a follower has relayed.
	Witness *Witness
	// Process is sent while the caller has no lease.
	Process *Process
}

// Witness lets a restarted coordinator notice that its log lacks committed entries.
type Witness struct {
	// Epoch is the latest that the server knows to be committed.
	Epoch view.Epoch
}

// Code implements codec.Value.
func (m *Witness) Code(c *codec.Codec) { codec.Uint(c, &m.Epoch) }

// GetKnownEpoch returns the latest committed epoch that the request names.
func (m *Renew) GetKnownEpoch() view.Epoch {
	if m.Witness == nil {
		return m.ViewEpoch
	}
	return max(m.ViewEpoch, m.Witness.Epoch)
}

// CompanionRenewal has the fields of a Renew that differ between keyspaces.
type CompanionRenewal struct {
	Disk      Disk
	ViewEpoch view.Epoch
}

// Code implements codec.Value.
func (m *CompanionRenewal) Code(c *codec.Codec) {
	m.Disk.Code(c)
	codec.Uint(c, &m.ViewEpoch)
}

// Code implements codec.Value.
func (m *Renew) Code(c *codec.Codec) {
	m.CodeFields(c)
	codec.Optional(c, &m.Witness)
	codec.Optional(c, &m.Process)
}

// CodeFields is Code without Witness and Process, which only the coordinator that the server calls needs.
func (m *Renew) CodeFields(c *codec.Codec) {
	m.Disk.Code(c)
	identity.CodeAddress(c, &m.Address)
	m.Software.Code(c)
	codec.Uint(c, &m.ViewEpoch)
	codec.Uint(c, &m.PolicySequence)
	codec.Uint(c, &m.RevisionSequence)
	codec.Uint(c, &m.TimestampTime)
	codec.Optional(c, &m.Certificate)
	m.Report.Code(c)
	hasCompanion := m.Companion != nil
	if c.Flags(&hasCompanion, &m.NeedsDialBack); hasCompanion {
		if c.IsDecoding() {
			m.Companion = &CompanionRenewal{}
		}
		m.Companion.Code(c)
	}
}

// Grant is a lease, timed from when the Renew was sent. It reflects every
// decision that was committed before the Renew arrived.
type Grant struct {
	// Epoch is the current epoch. The caller's view, which lists it with the
	// incarnation and address of the Renew, is in force through Epoch.
	Epoch view.Epoch
	// Horizon is the highest epoch whose writes have all expired: H before Epoch.
	Horizon view.Epoch
	// FilterHorizon is an epoch whose deadlines have all passed, or 0.
	FilterHorizon view.Epoch
	// LegacyDeadline is unknown until the first epoch after the coordinators' upgrade.
	LegacyDeadline record.LegacyDeadline
	// Waivers are those that overlap the caller's region.
	Waivers []policy.Waiver
	// IsSettled means that every lease granted before the caller was listed
	// has expired.
	IsSettled bool
	// Timestamp is nil if the caller named the latest, and outside the base keyspace.
	Timestamp *policy.Timestamp
	// UpgradeNotice is nil unless a dwell has begun, and outside the base keyspace.
	UpgradeNotice *policy.UpgradeNotice
	// CertificateTime is the issue time of the caller's recorded certificate, or 0.
	CertificateTime int64
	// CoordinatorIndex is where, in the network file, to send the next renewal.
	CoordinatorIndex int
	// Shards has bit i set if coordinator i takes renewals, and so is worth trying
	// if that one fails.
	Shards uint16
	// View and Policy are certified, and nil if the caller named the current one.
	View   *view.View
	Policy *policy.Policy
	// Update names the revision whose parameters the lease has.
	Update Update
	// Companion answers that of the Renew. It is nil if that lease was refused,
	// and has no companion itself.
	Companion *Grant
	// FilterSuspension is nil unless FilterHorizon is suspended. A companion has the same.
	FilterSuspension *FilterSuspension
}

// Code implements codec.Value.
func (m *Grant) Code(c *codec.Codec) {
	m.CodeFields(c)
	if codec.Extension(c, filterSuspensionExtension, &m.FilterSuspension); m.Companion != nil && c.IsDecoding() {
		m.Companion.FilterSuspension = m.FilterSuspension
	}
}

// CodeFields is Code without the extensions, for a grant within another value.
func (m *Grant) CodeFields(c *codec.Codec) {
	m.codeLease(c)
	hasCompanion := m.Companion != nil
	if c.Flags(&hasCompanion); hasCompanion {
		if c.IsDecoding() {
			m.Companion = &Grant{}
		}
		m.Companion.codeLease(c)
	}
}

// filterSuspensionExtension is the number of Grant.FilterSuspension.
const filterSuspensionExtension = 2

// FilterSuspension lasts at least as long as every deadline that was granted under earlier parameters.
type FilterSuspension struct{ End view.Epoch }

// Code implements codec.Value.
func (s *FilterSuspension) Code(c *codec.Codec) { codec.Uint(c, &s.End) }

func (m *Grant) codeLease(c *codec.Codec) {
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.Horizon)
	codec.Uint(c, &m.FilterHorizon)
	m.LegacyDeadline.Code(c)
	codec.Slice(c, &m.Waivers, policy.MaxWaiverCount)
	hasTimestamp, hasUpgradeNotice := m.Timestamp != nil, m.UpgradeNotice != nil
	c.Flags(&m.IsSettled, &hasTimestamp, &hasUpgradeNotice)
	codeFlagged(c, hasTimestamp, &m.Timestamp)
	codeFlagged(c, hasUpgradeNotice, &m.UpgradeNotice)
	codec.Uint(c, &m.CertificateTime)
	codec.Uint(c, &m.CoordinatorIndex)
	codec.Uint(c, &m.Shards)
	codec.Optional(c, &m.View)
	codec.Optional(c, &m.Policy)
	m.Update.Code(c)
}

// Leave asks the leader to remove the caller, which has given up its lease. It
// has no effect if the incarnation has reported a higher counter. It fails with
// FailureRefused if the keyspace would fall below F+3 members, unless
// IsPermanent is set, another keyspace is complete, and this one is not.
type Leave struct {
	Disk Disk
	// IsPermanent means that the caller's next software lacks the keyspace.
	IsPermanent bool
}

// Code implements codec.Value.
func (m *Leave) Code(c *codec.Codec) {
	m.Disk.Code(c)
	c.Flags(&m.IsPermanent)
}

// LeaveReply has the certified view of the caller's region without the caller.
type LeaveReply struct{ View view.View }

// Code implements codec.Value.
func (m *LeaveReply) Code(c *codec.Codec) { m.View.Code(c) }

// GetHistory asks any coordinator for the view of a position in a past epoch.
type GetHistory struct {
	Keyspace keyspace.Version
	Position keyspace.Position
	Epoch    view.Epoch
}

// Code implements codec.Value.
func (m *GetHistory) Code(c *codec.Codec) {
	m.Keyspace.Code(c)
	c.Fixed(m.Position[:])
	codec.Uint(c, &m.Epoch)
}

// History answers GetHistory. Before a keyspace had members, its view is the
// whole keyspace with Epoch 0.
type History struct {
	// View was in force from View.Epoch through LastEpoch, at least the requested
	// one. It has no certificate, and its members have their latest known addresses.
	View      view.View
	LastEpoch view.Epoch
	// Listed has, for each member, whether that incarnation is listed now.
	Listed []bool
	// SuspectBits has a bit for each member that is a suspect now and, if there is one, for each unlisted one whose server has replaced a disk.
	SuspectBits []byte
	// CurrentEpoch is that of Listed and SuspectBits.
	CurrentEpoch view.Epoch
	// Displaced is the members of CurrentEpoch for which removed replicas of View may have stood, or nil.
	Displaced *PossibleHolders
	// Counter is the committed one of the member of View at exactly the requested position, or nil.
	Counter *DiskCounter
}

// Code implements codec.Value.
func (m *History) Code(c *codec.Codec) {
	m.View.Code(c)
	codec.Uint(c, &m.LastEpoch)
	codec.SliceFunc(c, &m.Listed, view.MaxMemberCount, func(isListed *bool) { c.Flags(isListed) })
	codec.Bytes(c, &m.SuspectBits, view.MaxMemberCount/8)
	codec.Uint(c, &m.CurrentEpoch)
	codec.Optional(c, &m.Displaced)
	codec.Optional(c, &m.Counter)
	if len(m.Listed) != len(m.View.Members) {
		c.Fail("history has %d flags for %d members", len(m.Listed), len(m.View.Members))
	}
}

// GetSeeds asks any coordinator for servers to bootstrap from.
type GetSeeds struct {
	Keyspace keyspace.Version
	// Prefix restricts them to the regions that overlap it.
	Prefix keyspace.Prefix
}

// Code implements codec.Value.
func (m *GetSeeds) Code(c *codec.Codec) {
	m.Keyspace.Code(c)
	m.Prefix.Code(c)
}

// Seeds is up to 8 random members of the keyspace.
type Seeds struct {
	Servers []identity.Endpoint
	// FormerCount is nil if it is 0, or if Servers has at least DelegateCount.
	FormerCount *FormerMemberCount
}

const formerMemberCountExtension = 0

// Code implements codec.Value.
func (m *Seeds) Code(c *codec.Codec) {
	codec.Slice(c, &m.Servers, MaxContactCount)
	codec.Extension(c, formerMemberCountExtension, &m.FormerCount)
}

// FormerMemberCount is the servers that a keyspace has listed within the horizon, and lists no more.
type FormerMemberCount uint32

// Code implements codec.Value.
func (m *FormerMemberCount) Code(c *codec.Codec) { codec.Uint(c, m) }

// GetStatus asks the leader for a NetworkStatus.
type GetStatus struct{}

// Code implements codec.Value.
func (*GetStatus) Code(*codec.Codec) {}

// KeyspaceStatus counts the servers of one keyspace.
type KeyspaceStatus struct {
	Keyspace     keyspace.Version
	MemberCount  int
	SuspectCount int
}

// NetworkStatus is the leader's summary of the network.
type NetworkStatus struct {
	Epoch view.Epoch
	// InstalledPolicy is the latest policy that every leased server has.
	InstalledPolicy policy.Policy
	// Unenforced is the keyspaces that InstalledPolicy requires, but a provider may skip: one that is cut off, or follows its successor.
	Unenforced keyspace.Versions
	// CommandSequence is that of the last accepted command.
	CommandSequence uint64
	Keyspaces       []KeyspaceStatus
	// Governor is the output of Governor.Describe, or empty without a governor.
	Governor []byte
	// Remedy names the lost servers and the command that gives them up. It is empty if no command can help.
	Remedy string
}

// Code implements codec.Value.
func (m *NetworkStatus) Code(c *codec.Codec) {
	codec.Uint(c, &m.Epoch)
	m.InstalledPolicy.Code(c)
	m.Unenforced.Code(c)
	codec.Uint(c, &m.CommandSequence)
	codec.SliceFunc(c, &m.Keyspaces, int(keyspace.MaxVersion), func(status *KeyspaceStatus) {
		status.Keyspace.Code(c)
		codec.Uint(c, &status.MemberCount)
		codec.Uint(c, &status.SuspectCount)
	})
	codec.Bytes(c, &m.Governor, 1<<16)
	c.String(&m.Remedy, 1<<12)
}

// Execute asks the leader to run an operator's command. The reply is Empty
// once the command is committed.
type Execute struct{ Command policy.Command }

// Code implements codec.Value.
func (m *Execute) Code(c *codec.Codec) { m.Command.Code(c) }

// Redirect is a follower's reply to a request for the leader. A coordinator
// that knows no leader replies with FailureBusy. A single one names itself to
// a server that must fetch the revisions first.
type Redirect struct {
	// LeaderIndex is an index in the network file.
	LeaderIndex int
}

// Code implements codec.Value.
func (m *Redirect) Code(c *codec.Codec) { codec.Uint(c, &m.LeaderIndex) }

// Consensus is a request or reply between coordinators, which define its payload.
type Consensus struct {
	Payload []byte
	// Sender is nil in a reply, and in the requests of earlier releases.
	Sender *Sender
}

// Code implements codec.Value.
func (m *Consensus) Code(c *codec.Codec) {
	codec.Bytes(c, &m.Payload, 1<<22)
	codec.Optional(c, &m.Sender)
}
