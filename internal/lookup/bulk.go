package lookup

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup/proof"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

// A bulk lookup sorts its keys by position, so that one request asks a server for many prefixes.
// It ends a key only with the proof that ends a single lookup at once, and discloses no more than
// that would. Every other key is left to a single lookup. See journal/bulk-lookups.md.

const (
	// MaxBulkSize gives each region of a network of 60,000 servers about 30 keys.
	MaxBulkSize = 1 << 16
	// bulkPassCount allows one pass that only learns newer views, or meets a brief overload.
	bulkPassCount = 2
	// The bounds of the groups in flight.
	initialGroupCount, maxGroupCount = 2, 128
	// maxBulkQueueDelay is what a bulk lookup may add to twice the lowest round trip.
	maxBulkQueueDelay = 50 * time.Millisecond
)

// bulkKey is one multihash of a bulk lookup.
type bulkKey struct {
	index     int
	multihash []byte
	// position is that in the keyspace of the running pass.
	position keyspace.Position
	// lookup is nil before the first read, and after the result. It sends nothing.
	lookup *lookup
}

// bulkLookup reads one keyspace after the other.
type bulkLookup struct {
	// Finder is private, so that the keys do not count for the statistics of single lookups.
	*Finder
	limit    int
	onResult func(index int, result *Result)
	// idleTimer stands in for the timers of the keys' lookups.
	idleTimer *host.Timer
	// versions begins with the keyspace of the running pass.
	versions   []keyspace.Version
	passNumber int
	// queued awaits this pass, repeated the next one, and proven the next keyspace.
	queued, repeated, proven []*bulkKey
	runningCount             int
	window                   bulkWindow
	// outdated has the last context of each server that has replied under an older view or policy.
	outdated  map[identity.PeerID]*wire.Context
	isStopped bool
}

// FindBulk looks up at most MaxBulkSize multihashes, each with a limit as in Options. onResult runs once for
// each index, in later callbacks. Its result is Found, NotFound, or nil if the multihash needs a call of Find.
func (f *Finder) FindBulk(multihashes [][]byte, limit int, onResult func(index int, result *Result)) (cancel func()) {
	f.Router.Directory.FollowPolicy(f.PolicySource)
	b := &bulkLookup{
		Finder: &Finder{Router: f.Router, Schemes: f.Schemes, PolicySource: f.PolicySource}, limit: cmp.Or(limit, DefaultLimit), onResult: onResult,
		idleTimer: host.NewTimer(f.Router, func() {}), window: bulkWindow{size: initialGroupCount}, outdated: map[identity.PeerID]*wire.Context{},
	}
	keys := make([]*bulkKey, len(multihashes))
	for index, multihash := range multihashes {
		keys[index] = &bulkKey{index: index, multihash: multihash}
	}
	b.awaitPolicy(func() {
		b.versions = b.listBulkKeyspaces()
		b.startKeyspace(keys)
	})
	return func() { b.isStopped = true }
}

// awaitPolicy runs done in a later callback, once the peer has tried to learn the policy.
func (b *bulkLookup) awaitPolicy(done func()) {
	if b.Router.Policy.IsKnown() {
		b.Router.AfterFunc(0, done)
	} else {
		b.Router.Policy.Check(func(bool) { done() })
	}
}

// GetBulkScheme returns that of the keyspace which FindBulk reads first. Calls that
// divide its positions among them share as many requests as one call would.
func (f *Finder) GetBulkScheme() record.Scheme {
	if versions := f.listBulkKeyspaces(); len(versions) > 0 {
		return f.Schemes[versions[0]-keyspace.BaseVersion]
	}
	return f.Schemes[0]
}

// listBulkKeyspaces returns those that the peer speaks, in the order in which a single lookup reads them.
func (f *Finder) listBulkKeyspaces() (versions []keyspace.Version) {
	own, policy := f.getVersion(), f.Router.Directory.GetPolicy()
	if policy.MinReadVersion > own || policy.GetReadKeyspaces(own).Max() > own && !policy.Complete.Contains(own) {
		return nil
	}
	first := own
	if complete := policy.Complete.Max(); complete != 0 && complete < own && !policy.Required.Contains(own) {
		first = complete
	}
	for version := first; version >= keyspace.BaseVersion; version-- {
		versions = append(versions, version)
	}
	return versions
}

// startKeyspace reads keys in versions[0].
func (b *bulkLookup) startKeyspace(keys []*bulkKey) {
	if b.isStopped || len(keys) == 0 {
		return
	}
	if len(b.versions) == 0 {
		b.abandonKeys(keys)
		return
	}
	scheme := b.Schemes[b.versions[0]-keyspace.BaseVersion]
	b.Router.Offload(func() {
		for _, key := range keys {
			key.position = scheme.Locate(key.multihash)
		}
		sortKeys(keys)
	}, func() {
		b.queued, b.passNumber = keys, 1
		b.awaitPolicy(b.startGroups)
	})
}

func sortKeys(keys []*bulkKey) {
	slices.SortFunc(keys, func(a, b *bulkKey) int { return a.position.Compare(b.position) })
}

// startGroups runs when a pass starts and when a group ends.
func (b *bulkLookup) startGroups() {
	if b.Router.IsSilent() && b.runningCount == 0 && b.window.hasFailed {
		b.abandonKeys(b.queued)
		b.queued = nil
	}
	for !b.isStopped && len(b.queued) > 0 && b.runningCount < int(b.window.size) {
		count := min(len(b.queued), maxGroupSize)
		group := newBulkGroup(b, b.queued[:count])
		b.queued = b.queued[count:]
		b.runningCount++
		b.Router.AfterFunc(0, group.start)
	}
	switch {
	case b.isStopped || b.runningCount > 0:
	case len(b.repeated) > 0:
		b.queued, b.repeated = b.repeated, nil
		b.passNumber++
		b.Router.Offload(func() { sortKeys(b.queued) }, b.startGroups)
	default:
		keys := b.proven
		b.versions, b.proven = b.versions[1:], nil
		b.startKeyspace(keys)
	}
}

// getLookup returns the state of key that outlasts a pass.
func (b *bulkLookup) getLookup(key *bulkKey) *lookup {
	if key.lookup == nil {
		key.lookup = b.newLookup(key.multihash, Options{Limit: b.limit}, b.Router.Directory.GetPolicy)
		key.lookup.timer = b.idleTimer
	}
	return key.lookup
}

// canSend reports whether the policy, which all keys share with l, lets a prefix go to version now.
func (b *bulkLookup) canSend(l *lookup, version keyspace.Version) bool {
	if b.Router.Directory.FollowPolicy(b.PolicySource); b.isStopped || l.isRefused() {
		return false
	}
	return version == b.getVersion() || b.Router.Policy.IsKnown() && l.canReadOtherKeyspaces() && l.isInUse(version)
}

// needsKeyspace reports whether a single lookup would start to read version: the policy
// says so, or NOT_FOUND needs it after an absence quorum in the reader's own keyspace.
func (l *lookup) needsKeyspace(version keyspace.Version) bool {
	return l.getPolicy().GetReadKeyspaces(l.getVersion()).Contains(version) ||
		len(l.collector.records) == 0 && l.isOwnKeyspaceEmpty() && l.getEarlierKeyspaces().Contains(version)
}

// judgeKey follows the reads of key in versions[0]. mayRepeat means that another pass could prove more.
func (b *bulkLookup) judgeKey(key *bulkKey, mayRepeat bool) {
	l := key.lookup
	l.dropExpired()
	records, search := l.collector.records, l.searches[b.versions[0]]
	switch {
	case l.isRefused() || !l.isClockTrusted():
		b.finishKey(key, nil)
	case len(records) < b.limit && l.isProven(proof.Exhaustive) && l.isPartial(): // some checks of its claims have failed
		b.finishKey(key, nil)
	case len(records) >= b.limit || len(records) > 0 && l.isProven(proof.Exhaustive):
		result := &Result{Outcome: Found, IsPartial: l.isPartial(), HopCount: 1}
		for _, r := range records {
			result.Providers = append(result.Providers, l.collector.newProvider(r))
		}
		b.finishKey(key, result)
	case len(records) == 0 && l.isAbsent():
		b.finishKey(key, &Result{Outcome: NotFound, HopCount: 1})
	case search != nil && search.getProof() == proof.Exhaustive:
		b.proven = append(b.proven, key)
	case mayRepeat && b.passNumber < bulkPassCount:
		b.repeated = append(b.repeated, key)
	default:
		b.finishKey(key, nil)
	}
}

func (b *bulkLookup) finishKey(key *bulkKey, result *Result) {
	if key.lookup = nil; !b.isStopped {
		b.onResult(key.index, result)
	}
}

func (b *bulkLookup) abandonKeys(keys []*bulkKey) {
	for _, key := range keys {
		b.finishKey(key, nil)
	}
}

// bulkWindow is the number of groups in flight. It follows the median round trip of
// each group's requests, so that other lookups meet only short queues.
type bulkWindow struct {
	size         float64
	minRoundTrip time.Duration
	// decreaseTime is the uptime of the last decrease, or 0 while the window doubles.
	decreaseTime time.Duration
	// hasFailed means that most requests of the last group failed.
	hasFailed bool
}

// addSample takes a group that began at startTime. roundTrip is negative if most of its requests failed.
func (w *bulkWindow) addSample(startTime, now, roundTrip time.Duration) {
	if w.hasFailed = roundTrip < 0; !w.hasFailed && (w.minRoundTrip == 0 || roundTrip < w.minRoundTrip) {
		w.minRoundTrip = roundTrip
	}
	switch {
	case w.hasFailed || roundTrip > 2*w.minRoundTrip+maxBulkQueueDelay:
		if startTime >= w.decreaseTime {
			w.size, w.decreaseTime = max(w.size*0.7, 1), now
		}
	case w.decreaseTime == 0:
		w.size = min(w.size+1, maxGroupCount)
	default:
		w.size = min(w.size+max(1/w.size, 0.1), maxGroupCount)
	}
}
