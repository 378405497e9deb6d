// Package peer assembles the state machines of a server or a client. All
// methods run as callbacks of the peer's host.
package peer

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/relay"
	"github.com/wayfern/wayfern/internal/replication"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// Peer is a server or a client.
type Peer struct {
	// Router and Finder are exported for the handler of delegated requests.
	Router *routing.Router
	Finder *lookup.Finder

	config   Config
	relays   *relay.Host
	provider *announce.Provider
	saver    *store.Saver
	// holders, budget, coordinators, counter and delegate are nil on a client.
	holders      [keyspace.MaxVersion + 1]*replication.Holder
	budget       *replica.Scheduler
	coordinators *membership.Client
	counter      *census.Counter
	delegate     host.Handler
	// heartbeat is unused on a listed server.
	heartbeat heartbeat
}

// New loads the saved state, which blocks, and starts the peer.
func New(h host.Host, config Config) (*Peer, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	var saved savedState
	if err := store.Load(config.State, &saved); err != nil {
		// Everything in it can be learned again.
		config.Logger.Warn("ignoring the saved policy and contacts", "error", err)
		saved = savedState{}
	}
	relays := relay.NewHost(h, config.Network, config.Key.ID())
	h = relays
	directory := membership.NewDirectory(config.Network)
	directory.Configuration.Logger, directory.OnRevision = config.Logger, config.OnRevision
	if saved.revisions != nil {
		directory.Configuration.Absorb(&wire.Update{Revisions: *saved.revisions})
	}
	if saved.hasPolicyOf(config.Network) {
		directory.RestorePolicy(saved.policy)
	}
	client := membership.NewClient(h, &config.Network.Coordinators)
	self := identity.Contact{Endpoint: identity.Endpoint{ID: config.Key.ID(), Address: config.Address}}
	for _, scheme := range config.Software.Schemes {
		self.Versions |= keyspace.NewVersions(scheme.Version())
	}
	p := &Peer{relays: relays, config: config}
	p.Router = routing.NewRouter(routing.Config{Host: h, Network: config.Network, Directory: directory, Client: client, Self: self, SavedContacts: saved.contacts})
	relays.Topology = p.Router
	p.Finder = &lookup.Finder{Router: p.Router, Schemes: config.Software.Schemes}
	p.saver = p.newSaver(h.Offload, &saved)
	p.Router.OnRefresh = p.saveState
	directory.OnPolicy = func() {
		policy := directory.GetPolicy()
		config.Logger.Info("adopted a policy", "sequence", policy.Sequence, "phase", string(policy.Extension), "min_read_version", policy.MinReadVersion)
		p.saveState()
	}
	var err error
	p.provider, err = announce.NewProvider(announce.Config{
		Router: p.Router, Schemes: config.Software.Schemes, Key: config.Key, Catalog: config.Catalog,
		Addresses: config.ProviderAddresses, MaxRate: config.MaxAnnounceRate, FormerNetwork: saved.findNetwork(config.Network), Logger: config.Logger,
	})
	if err != nil {
		return nil, err
	}
	followed := directory.Configuration.GetChain().GetFile().Parameters
	followParameters := func() {
		if live := config.Network.Parameters; live.RecordLifetime != followed.RecordLifetime || live.ReannounceInterval != followed.ReannounceInterval {
			followed = live
			p.provider.FollowParameters()
		}
	}
	followParameters()
	p.heartbeat.timer = host.NewTimer(h, p.sendHeartbeats)
	previous := config.Network.Parameters
	directory.OnRevision = func() {
		for _, holder := range p.holders {
			if holder != nil {
				holder.Member.FollowRebuild()
			}
		}
		p.saveState()
		followParameters()
		p.followIntervals(&previous)
		previous = config.Network.Parameters
		if config.OnRevision != nil {
			config.OnRevision()
		}
	}
	if len(config.Stores) == 0 {
		p.heartbeat.timer.Schedule(0)
	} else if err := p.startServer(h, client); err != nil {
		return nil, err
	}
	return p, nil
}

// followIntervals applies to running timers the intervals that are shorter than those of previous.
func (p *Peer) followIntervals(previous *config.Parameters) {
	live := p.Router.Network
	if live.ProbeInterval < previous.ProbeInterval || live.RefreshInterval < previous.RefreshInterval {
		p.Router.FollowIntervals()
	}
	if live.ProbeInterval < previous.ProbeInterval {
		p.provider.FollowProbeInterval()
	}
	if live.HeartbeatInterval < previous.HeartbeatInterval {
		p.heartbeat.timer.LimitDelay(host.Jitter(p.Router, live.HeartbeatInterval))
	}
	for _, holder := range p.holders {
		if holder != nil && (live.RepairInterval < previous.RepairInterval || live.ProbeInterval < previous.ProbeInterval) {
			holder.FollowIntervals()
		}
	}
}

func (p *Peer) startServer(h host.Host, client *membership.Client) error {
	config, directory := &p.config, p.Router.Directory
	p.coordinators, p.counter, p.budget = client, census.NewCounter(&config.Network.Parameters), replica.NewScheduler(h)
	for _, scheme := range config.Software.Schemes {
		version := scheme.Version()
		records := config.Stores[version]
		if records == nil {
			return fmt.Errorf("the server has no store for keyspace %d", version)
		}
		memberConfig := membership.Config{
			Host: host.Prioritize(h), Network: config.Network, Directory: directory, Client: client, Self: p.Router.GetSelf().Endpoint,
			Keyspace: version, Software: config.Software.Version(), State: records, GetCertificate: config.GetCertificate, Logger: config.Logger,
			IsStoreIntact: config.IntactStores.Contains(version),
		}
		if version == keyspace.BaseVersion {
			memberConfig.GetReport = func() census.Report { return p.counter.GetReport(h.Uptime()) }
		}
		member, err := membership.NewMember(memberConfig)
		if err != nil {
			return err
		}
		if member.GetVerification().Causes&membership.CauseRestart != 0 {
			config.Logger.Info("the store may be a snapshot; verifying it against the other replicas", "keyspace", version)
		}
		directory.AddView(member.GetView())
		p.holders[version] = replication.NewHolder(replication.Config{Router: p.Router, Client: client, Member: member, Scheme: scheme, Records: records, Budget: p.budget.AddKeyspace(), Logger: config.Logger})
		if version != keyspace.BaseVersion {
			p.holders[version].ShareLeases(p.holders[keyspace.BaseVersion].Reconciler)
		}
	}
	directory.OnView = func(v *view.View) {
		if holder := p.holders[v.Keyspace]; holder != nil {
			holder.Member.Adopt(v)
		}
	}
	p.Router.OnNeighborChange = func(version keyspace.Version) {
		if holder := p.holders[version]; holder != nil {
			holder.HandleNeighborChange()
		}
	}
	// A server counts as a client while the coordinators refuse to list it.
	p.heartbeat.timer.Schedule(2 * config.Network.MembershipLease)
	if config.Software.NewDelegate != nil {
		p.delegate = config.Software.NewDelegate(p)
	}
	return nil
}

// GetHolder returns a server's holder of a keyspace, or nil.
func (p *Peer) GetHolder(version keyspace.Version) *replication.Holder { return p.holders[version] }

// GetProvider returns the owner of the catalog.
func (p *Peer) GetProvider() *announce.Provider { return p.provider }

// Find looks up the providers of a valid multihash.
func (p *Peer) Find(multihash []byte, options lookup.Options, done func(lookup.Result)) (cancel func()) {
	p.heartbeat.lookupCount++
	p.Router.ExpediteJoin()
	return p.Finder.Find(multihash, options, done)
}

// Provide adds at most announce.MaxCallSize valid multihashes, which may repeat,
// to the catalog and announces them. done gets one result for each. A zero
// timeout is announce.DefaultTimeout.
func (p *Peer) Provide(multihashes [][]byte, timeout time.Duration, done func([]announce.Result, error)) {
	p.provider.Provide(multihashes, timeout, done)
}

// Withdraw removes multihashes from the catalog, and hides their records. done gets how many were in it.
func (p *Peer) Withdraw(multihashes [][]byte, done func(int, error)) {
	p.provider.Withdraw(multihashes, done)
}

// WithdrawAtExpiry is Withdraw that leaves the records findable until they expire.
func (p *Peer) WithdrawAtExpiry(multihashes [][]byte, done func(int, error)) {
	p.provider.WithdrawAtExpiry(multihashes, done)
}

// FindClosest walks to target using routing tables alone, without views or coordinators.
func (p *Peer) FindClosest(version keyspace.Version, target keyspace.Position, done func(routing.WalkResult)) (cancel func()) {
	return p.Router.StartWalk(routing.WalkOptions{Version: version, Target: target, WaitsForSlow: true, OnDone: done}).Stop
}

// GetStatus returns a snapshot.
func (p *Peer) GetStatus() Status {
	status := Status{IsReady: p.Router.IsReady() && p.Router.IsConnected(), Policy: p.Router.Directory.GetPolicy(), ProvidedCount: p.config.Catalog.GetCount()}
	status.UpgradeNotice = p.getUpgradeNotice()
	status.Provider, status.Configuration = p.provider.GetStatus(), p.Router.Directory.Configuration.GetStatus()
	if holder := p.holders[keyspace.BaseVersion]; holder != nil && holder.Member.IsLeased() {
		status.Configuration.Conflict = "" // the grant has shown that those who disagree are wrong
	}
	if status.Configuration.Conflict != "" {
		status.IsReady, status.Provider.IsAtRisk = false, status.ProvidedCount > 0
	}
	for _, version := range p.Router.GetSelf().Versions.List() {
		space := KeyspaceStatus{Keyspace: version, ContactCount: len(p.Router.GetLiveContacts(version, keyspace.Prefix{}))}
		if holder := p.holders[version]; holder != nil {
			member := holder.Member
			space.EntryCount, space.IsLeased, space.IsSettled, space.IsCaughtUp = holder.Records.GetCount(), member.IsLeased(), member.IsSettled(), holder.IsCaughtUp() && holder.IsVerified() && !holder.Records.IsIndexPending()
			space.MaxEntryCount, space.WriteError = holder.Records.GetQuota().MaxEntries, holder.DescribeWriteError()
			if space.MaxEntryCount > 0 || holder.Records.GetQuota().MaxLeaseBytes > 0 {
				space.QuotaRatio = new(holder.Records.GetQuotaRatio())
			}
			if space.VerificationError = holder.DescribeStalledVerification(); holder.Member.IsAwaitingRebuildWaiver() {
				space.VerificationError = "the coordinators were rebuilt, so servers that have not rejoined may hold records; once they are back or lost for good, run `wayfern membership waive`"
			}
			if member.HasLeft() {
				space.LeaseError = "this server has left it for prepare-downgrade or a graceful stop"
			} else if err := member.GetRenewalError(); err != nil && !space.IsLeased {
				space.LeaseError = err.Error()
			}
			space.RepairByteCount, space.RepairRecordCount = holder.GetTraffic().ByteCount, holder.GetTraffic().RecordCount
			if v := member.GetView(); v != nil {
				space.ViewEpoch, space.MemberCount = v.Epoch, len(v.Members)
			}
			status.IsReady = status.IsReady && space.IsLeased && space.IsSettled && space.IsCaughtUp
		}
		status.Keyspaces = append(status.Keyspaces, space)
	}
	return status
}
