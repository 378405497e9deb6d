package membership

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/wayfern/wayfern/internal/admission"
	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// Config is what a Member is made of.
type Config struct {
	Host      host.Host
	Network   *config.Network
	Directory *Directory
	Client    *Client
	Self      identity.Endpoint
	Keyspace  keyspace.Version
	Software  keyspace.Version
	// State must share its fate with the records of the keyspace.
	State store.State
	// IsStoreIntact means that the store has every write that the last process has confirmed, and a
	// state that it has saved. The restart then equals a pause, and needs no verification.
	IsStoreIntact bool
	// GetReport returns the census report of a renewal. It may be nil.
	GetReport func() census.Report
	// GetCertificate returns the server's certificate, or nil. It may be nil.
	GetCertificate func() *admission.Certificate
	Logger         *slog.Logger
}

// durableState is what a member saves before each renewal. Losing a recent
// change is safe, except for a deletion, which waits for the save.
type durableState struct {
	incarnation uint64
	counter     uint64
	// view is the newest view of the server's own region, or nil.
	view *view.View
	// knownEpoch is the highest epoch in which view is known to be in force.
	knownEpoch view.Epoch
	// floor is as in wire.Source.
	floor    view.Epoch
	coverage coverage.Map
	// retained is as in Member.GetRetainedKeys.
	retained     keyspace.Set
	verification Verification
	suspects     wire.SuspectList
	dependencies wire.PossibleHolders
	// departures is nil if there are none.
	departures *departureList
	// hasStoppedCleanly means that the server has left, and acknowledged no write since.
	hasStoppedCleanly bool
	rebuildEpoch      rebuildEpoch
	legacyDeadline    record.LegacyDeadline
	filter            filterState
}

func (s *durableState) Code(c *codec.Codec) {
	version := c.FormatVersions("membership state", 1, 5)
	codec.Uint(c, &s.incarnation)
	codec.Uint(c, &s.counter)
	codec.Optional(c, &s.view)
	codec.Uint(c, &s.knownEpoch)
	codec.Uint(c, &s.floor)
	s.coverage.Code(c)
	if version >= 2 {
		s.retained.Code(c)
	}
	if version >= 3 {
		s.verification.Code(c)
		c.Flags(&s.hasStoppedCleanly)
	} else { // or an upgrade of all servers would count as a crash of all
		s.hasStoppedCleanly = true
	}
	if version >= 4 {
		s.suspects.Code(c)
	}
	if version >= 5 {
		s.dependencies.Code(c)
		s.suspects.CodeIncarnations(c)
		codec.Extension(c, departuresExtension, &s.departures)
		s.legacyDeadline.CodeExtension(c, legacyDeadlineExtension)
	}
	s.codeFilter(c)
	s.rebuildEpoch.codeExtension(c)
}

// Member is a server's standing in one keyspace. It decides when the server
// may acknowledge a write, prove absence, or vouch for a copy.
type Member struct {
	// OnChange runs after the view or the waivers change, and after the first grant.
	OnChange func()
	// OnUnhealthy runs when failed health checks have cost the server its lease.
	OnUnhealthy func()
	// OnRenewal runs after each renewal, granted or not.
	OnRenewal func()

	config   Config
	position keyspace.Position
	state    durableState
	saver    *store.Saver
	renewal  renewal

	// isValidated means that coordinators accepted this disk since the process
	// started. Until then the disk may be stale and the server vouches for
	// nothing, which is also why fenceEpoch need not be durable.
	isValidated bool
	hasLeft     bool
	isSettled   bool
	startTime   time.Duration
	leaseEnd    time.Duration
	// writeGrace is that of the latest grant's revision.
	writeGrace time.Duration
	// fenceEpoch is the highest epoch of a successor that has copied from here.
	fenceEpoch view.Epoch
	generation uint64
	// horizon is that of the latest grant.
	horizon view.Epoch
	// filterFloorTime is as in GetFilterFloor.
	filterFloorTime time.Duration
	// filterSuspensionEnd is the uptime at which the latest wire.FilterSuspension ends.
	filterSuspensionEnd time.Duration
	// waivers is those of the latest grant.
	waivers      []policy.Waiver
	counterState counterState
	// acceptedCounter is that of the latest granted renewal, or 0 if the coordinators may lack the jump of this process.
	acceptedCounter wire.DiskCounter

	// previous is the view before state.view, or nil. It was in force through previousEpoch.
	previous      *view.View
	previousEpoch view.Epoch
	// savedView is the latest view that SaveView has made durable, or nil.
	savedView *view.View
	// credential is the newest view that lists the server, or nil.
	credential *view.View
	// keys is where the server is a replica under state.view.
	keys        keyspace.Set
	suspectKeys keyspace.Set
	// suspectViews has the latest known view of each suspect in another region.
	suspectViews map[identity.PeerID]*view.View
	deletingKeys keyspace.Set
	// regainedKeys is those of keys that the saved state may still list as retained.
	regainedKeys  keyspace.Set
	authoritative keyspace.Set
	// unreadableKeys is as in updateUnreadableKeys.
	unreadableKeys keyspace.Set
	missing        missingSources
}

// NewMember loads the saved state, which blocks, and schedules the first renewal.
func NewMember(memberConfig Config) (*Member, error) {
	h := memberConfig.Host
	m := &Member{config: memberConfig, position: memberConfig.Self.ID.Position(), generation: h.Random().Uint64(), startTime: h.Uptime(), OnChange: func() {}, OnUnhealthy: func() {}, OnRenewal: func() {}}
	m.saver = store.NewSaver(h.Offload, memberConfig.State, func() []byte { return codec.Encode(&m.state) })
	m.renewal = renewal{timer: host.NewTimer(h, m.renew), successTime: h.Uptime()}
	incarnation := h.Random().Uint64()
	if err := store.Load(memberConfig.State, &m.state); err != nil {
		return nil, fmt.Errorf("load the membership state of keyspace %d: %w", memberConfig.Keyspace, err)
	}
	// A state without a view covers nothing, and may be a backup of a disk that was listed later.
	if m.state.view == nil || m.isHistoryReplaced() {
		m.state = durableState{incarnation: incarnation, rebuildEpoch: rebuildEpoch(m.GetRebuildEpoch())}
	}
	m.setView(m.state.view)
	m.checkRestart()
	memberConfig.Client.process.ID += m.generation // which is random
	memberConfig.Client.members = append(memberConfig.Client.members, m)
	m.renewal.timer.Schedule(0)
	h.AfterFunc(memberConfig.Network.MembershipLease, m.reportMissingSources)
	return m, nil
}

func (m *Member) isListedIn(v *view.View) bool {
	self := v.FindMember(m.config.Self.ID)
	return self != nil && self.Incarnation == m.state.incarnation
}

// GetKeysIn returns the keys of which this disk is a replica in v.
func (m *Member) GetKeysIn(v *view.View) keyspace.Set {
	if v == nil || !m.isListedIn(v) {
		return keyspace.Set{}
	}
	return v.GetKeys(v.FindMember(m.config.Self.ID))
}

func (m *Member) setView(v *view.View) {
	previous := m.state.view
	if m.state.view, m.keys = v, m.GetKeysIn(v); v != nil {
		m.extendView(v.Epoch)
		m.noteSuspects(previous, v)
	}
	m.updateHolds()
	m.updateUnreadableKeys()
	if !m.keys.IsEmpty() {
		m.credential = v
	}
	m.regainKeys(m.state.retained.Intersect(m.keys))
}

// extendView records that the view is in force through epoch.
func (m *Member) extendView(epoch view.Epoch) {
	m.state.knownEpoch = max(m.state.knownEpoch, epoch)
	epochs := coverage.Interval{First: m.state.view.Epoch, Last: m.state.knownEpoch}
	m.setCoverage(m.state.coverage.Add(m.keys, epochs))
	m.state.filter.coverOwnEpochs(m.keys, epochs)
}

func (m *Member) setCoverage(covered coverage.Map) {
	m.state.coverage = covered
	m.authoritative = covered.GetKeys(coverage.Interval{Last: m.state.knownEpoch}).Intersect(m.keys).Subtract(m.suspectKeys)
}

// Adopt takes note of a certified view of the member's keyspace.
func (m *Member) Adopt(v *view.View) {
	if m.isValidated && m.adopt(v) {
		m.OnChange()
	}
}

func (m *Member) adopt(v *view.View) bool {
	old := m.state.view
	if old != nil && v.Epoch <= old.Epoch {
		return false
	}
	if !v.Prefix.Contains(m.position) {
		if old != nil && v.Prefix.Overlaps(old.Prefix) {
			m.Fence(v) // the region has split, and v is another part of it
		}
		return false
	}
	isSuccessor := old != nil && v.PreviousEpoch <= m.state.knownEpoch
	if isSuccessor {
		m.extendView(v.Epoch - 1)
	}
	m.checkRemovals(v, isSuccessor)
	m.isSettled = m.isSettled && isSuccessor && m.isListedIn(v)
	m.previous, m.previousEpoch = old, m.state.knownEpoch
	m.setView(v)
	return true
}

// Fence stops acknowledgements of writes in epochs before that of the
// certified view v, whatever its region.
func (m *Member) Fence(v *view.View) {
	if m.fenceEpoch = max(m.fenceEpoch, v.Epoch); m.fenceEpoch > m.state.knownEpoch {
		m.renewal.timer.Schedule(0)
	}
}

// GetView returns the newest view of the server's region, or nil.
func (m *Member) GetView() *view.View { return m.state.view }

// GetPreviousView returns the view that the server had before, or nil, and the last
// epoch in which that is known to have been in force.
func (m *Member) GetPreviousView() (*view.View, view.Epoch) { return m.previous, m.previousEpoch }

// GetCredential returns the newest view that lists the server, or nil.
func (m *Member) GetCredential() *view.View { return m.credential }

// GetKeys returns the keys of which the server is a replica.
func (m *Member) GetKeys() keyspace.Set { return m.keys }

// IsLeased reports whether the server holds its lease now.
func (m *Member) IsLeased() bool { return m.isValidated && m.config.Host.Uptime() < m.leaseEnd }

// IsCutOff reports whether the server has no lease, and has been running for
// long enough to get one.
func (m *Member) IsCutOff() bool {
	return !m.IsLeased() && m.config.Host.Uptime()-m.startTime >= m.config.Network.MembershipLease
}

// IsSettled is as in wire.Receipt.
func (m *Member) IsSettled() bool { return m.isSettled }

// GetKnownEpoch returns the highest epoch in which the view is known to be in force.
func (m *Member) GetKnownEpoch() view.Epoch { return m.state.knownEpoch }

// HasLeft reports whether the server has given up its membership.
func (m *Member) HasLeft() bool { return m.hasLeft }

// Snapshot is a member's standing before it reads or writes its store.
type Snapshot struct {
	view          *view.View
	incarnation   uint64
	writable      keyspace.Set
	authoritative keyspace.Set
	// conditional would be authoritative if the server had no gaps and withheld nothing.
	conditional  keyspace.Set
	coverage     coverage.Map
	generation   uint64
	dependencies wire.PossibleHolders
}

// NewSnapshot must be called before the store operation starts.
func (m *Member) NewSnapshot() Snapshot {
	if !m.isValidated {
		return Snapshot{}
	}
	snapshot := Snapshot{incarnation: m.state.incarnation, coverage: m.getVerifiedCoverage(), generation: m.generation, dependencies: m.state.dependencies}
	// A successor learns of a hold only from a copy, so no reader may close its gap before.
	if omitted := m.deletingKeys.Union(m.suspectKeys.Subtract(m.keys)); !omitted.IsEmpty() {
		snapshot.coverage = snapshot.coverage.Restrict(keyspace.FullSet().Subtract(omitted))
	}
	if m.hasLeft {
		return snapshot
	}
	snapshot.view, snapshot.writable = m.state.view, m.keys.Subtract(m.deletingKeys)
	snapshot.conditional = snapshot.writable.Subtract(m.suspectKeys).Subtract(m.getUncountableKeys())
	snapshot.authoritative = m.authoritative.Subtract(m.deletingKeys).Subtract(m.state.verification.Keys)
	snapshot.writable = snapshot.writable.Subtract(m.regainedKeys)
	return snapshot
}

// GetWritableKeys returns the keys for which a write may be acknowledged.
func (s Snapshot) GetWritableKeys() keyspace.Set { return s.writable }

func (m *Member) isCurrent(s Snapshot) bool {
	return s.view != nil && s.view == m.state.view && s.incarnation == m.state.incarnation && !m.hasLeft
}

// GetAuthority returns the keys for which a read that began at s and has now
// ended proves absence.
func (m *Member) GetAuthority(s Snapshot) keyspace.Set {
	if !m.isCurrent(s) || !m.IsLeased() {
		return keyspace.Set{}
	}
	return s.authoritative
}

// GetSampledKeys is GetAuthority with the held keys: the server has every confirmed
// record there, and may lack only those that suspects alone have.
func (m *Member) GetSampledKeys(s Snapshot) keyspace.Set {
	s.authoritative = s.coverage.GetKeys(coverage.Interval{Last: m.state.knownEpoch}).Intersect(m.keys)
	return m.GetAuthority(s)
}

// GetConditionalKeys returns the keys for which that read proves absence if the
// reader closes the server's gaps or, where it withholds coverage, hears from every replica.
func (m *Member) GetConditionalKeys(s Snapshot) keyspace.Set {
	s.authoritative = s.conditional
	return m.GetAuthority(s)
}

// NewReceipt judges a write of writable keys that named epoch, began at s and
// is now durable. A successor that fences later will copy the write.
func (m *Member) NewReceipt(s Snapshot, epoch view.Epoch) wire.Receipt {
	if !m.IsWithinWriteGrace() {
		return wire.Receipt{}
	}
	return m.NewIntentReceipt(s, epoch)
}

// NewIntentReceipt is NewReceipt for an intent. That needs no lease, since a gap
// in a filter ends only after the replicas of its epochs have been fenced.
func (m *Member) NewIntentReceipt(s Snapshot, epoch view.Epoch) wire.Receipt {
	isAcknowledged := m.isCurrent(s) && s.view.Epoch == epoch && m.fenceEpoch <= m.state.knownEpoch && m.counterState == counterAccepted
	return wire.Receipt{IsAcknowledged: isAcknowledged, IsSettled: isAcknowledged && m.isSettled}
}
