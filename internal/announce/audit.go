package announce

import (
	"bytes"
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// A page of an audit ends at maxAuditedCount sampled ids, or at maxAuditScanCount of any kind.
	maxAuditedCount, maxAuditScanCount = 8192, 1 << 18
	auditWalkConcurrency               = 16
	auditRequestConcurrency            = 128
)

// HolderState says whether enough replicas have a record.
type HolderState string

// The states.
const (
	// Held means that enough replicas have the record.
	Held HolderState = "held"
	// Thin means that too few have it, even if all silent ones do.
	Thin HolderState = "thin"
	// Missing means that none has shown it, and fewer than 3 are silent.
	Missing HolderState = "missing"
	// Unknown means that the silent replicas decide.
	Unknown HolderState = "unknown"
)

// AuditOptions selects the ids of an audit, and their minimum of holders.
type AuditOptions struct {
	// IsSampled may run outside the host's callbacks.
	IsSampled func(serial uint64) bool
	// MinHolderCount is a majority of the replicas, and at least 3, if it is 0.
	MinHolderCount int
}

// AuditedID is what the replicas of one id in one keyspace have answered.
type AuditedID struct {
	Multihash                []byte
	State                    HolderState
	HolderCount, SilentCount int

	offset uint64
	// position is unset for an id that has no conversion.
	position    keyspace.Position
	hasPosition bool
	view        *view.View
}

// AuditPage is one part of an audit.
type AuditPage struct {
	IDs []*AuditedID
	// Next starts the following part. It is 0 after the last.
	Next uint64
}

// GetWrittenKeyspaces returns those that an audit covers, and those of them that confirm a write.
func (p *Provider) GetWrittenKeyspaces() (written, required keyspace.Versions) {
	policy := p.Router.Directory.GetPolicy()
	return policy.GetWriteKeyspaces(p.getVersion()), policy.Required
}

// Audit asks the replicas in version for a sample of the catalog. The first part starts at 0. It changes nothing.
func (p *Provider) Audit(version keyspace.Version, start uint64, options AuditOptions, done func(AuditPage, error)) {
	a := &audit{provider: p, version: version, options: options}
	p.readIndex(version, func() error { return a.readSample(start) }, func(err error) {
		if err != nil {
			done(AuditPage{}, err)
			return
		}
		// The second attempt has the views that the first has fetched.
		a.askReplicas(a.page.IDs, func() {
			a.askReplicas(a.listFailed(), func() { a.omitWithdrawn(func(err error) { done(a.page, err) }) })
		})
	})
}

// audit is one page of an audit.
type audit struct {
	provider *Provider
	version  keyspace.Version
	options  AuditOptions
	page     AuditPage
}

// readSample blocks.
func (a *audit) readSample(start uint64) error {
	p, previous, scanCount := a.provider, start, 0
	if start == 0 && a.version > p.getVersion() {
		unconverted, err := p.Catalog.ListUnconverted(a.version, maxAuditScanCount)
		if err != nil {
			return err
		}
		for _, item := range unconverted {
			if a.options.IsSampled(item.Serial) {
				a.page.IDs = append(a.page.IDs, &AuditedID{Multihash: item.Multihash, State: Unknown})
			}
		}
	}
	maxCount := len(a.page.IDs) + maxAuditedCount
	return p.scanIndex(a.version, start, func(offset uint64, item store.Provided) bool {
		if scanCount++; (len(a.page.IDs) >= maxCount || scanCount > maxAuditScanCount) && offset != previous {
			a.page.Next = offset
			return false
		}
		if previous = offset; a.options.IsSampled(item.Serial) {
			position := p.locateItem(a.version, item)
			a.page.IDs = append(a.page.IDs, &AuditedID{Multihash: bytes.Clone(item.Multihash), State: Unknown, offset: record.GetOffset(position), position: position, hasPosition: true})
		}
		return true
	})
}

func (a *audit) listFailed() []*AuditedID {
	return slices.DeleteFunc(slices.Clone(a.page.IDs), func(id *AuditedID) bool { return id.State == Held })
}

// canDisclose reports whether positions may be sent now. In v1 that needs what an intent does.
func (a *audit) canDisclose() bool {
	router := a.provider.Router
	return a.version != keyspace.BaseVersion || router.Policy.IsChecked() && a.provider.isRequired(a.version)
}

func (a *audit) askReplicas(ids []*AuditedID, done func()) {
	router, hasFailed := a.provider.Router, false
	resolve := func(bool) {
		host.ForEach(len(ids), auditWalkConcurrency, func(index int, finish func()) {
			id := ids[index]
			if id.view = nil; !id.hasPosition || !a.canDisclose() || hasFailed && router.IsSilent() {
				finish()
				return
			}
			router.ResolveSerially(a.version, id.position, func(v *view.View, _ []identity.Endpoint) {
				id.view, hasFailed = v, hasFailed || v == nil
				finish()
			})
		}, func() { a.sendRequests(ids, done) })
	}
	if len(ids) == 0 || a.canDisclose() {
		resolve(true)
	} else {
		router.Policy.Check(resolve)
	}
}

// auditRequest is the ids of one wire.Audit, which share a view.
type auditRequest struct {
	server identity.Endpoint
	ids    []*AuditedID
}

func (a *audit) sendRequests(ids []*AuditedID, done func()) {
	var requests []*auditRequest
	open := map[*view.Member]*auditRequest{}
	for _, id := range ids {
		if id.HolderCount, id.SilentCount = 0, 0; id.view == nil {
			continue
		}
		for _, index := range id.view.SelectReplicas(id.position) {
			member := &id.view.Members[index]
			if open[member] == nil || len(open[member].ids) == wire.MaxAuditCount {
				open[member] = &auditRequest{server: member.Endpoint}
				requests = append(requests, open[member])
			}
			open[member].ids = append(open[member].ids, id)
			id.SilentCount++
		}
	}
	host.ForEach(len(requests), auditRequestConcurrency, func(index int, finish func()) { a.sendRequest(requests[index], finish) }, func() {
		for _, id := range ids {
			id.State = id.judgeHolders(a.options.MinHolderCount)
		}
		done()
	})
}

func (a *audit) sendRequest(request *auditRequest, done func()) {
	router := a.provider.Router
	if !a.canDisclose() {
		router.AfterFunc(0, done)
		return
	}
	message, timeout := &wire.Audit{Context: router.Directory.NewContext(a.version, request.ids[0].view, nil)}, router.Network.RequestTimeout
	for _, id := range request.ids {
		message.Offsets = append(message.Offsets, id.offset)
	}
	if a.version == keyspace.BaseVersion {
		timeout = min(timeout, router.Policy.GetDisclosureTimeout())
	}
	host.Call(router, request.server, message, timeout, func(reply *wire.AuditReply, err error) {
		if err == nil && router.Directory.Absorb(&reply.Context) {
			for index, id := range request.ids {
				if id.SilentCount--; wire.GetBit(reply.Held, index) {
					id.HolderCount++
				}
			}
		}
		done()
	})
}

func (id *AuditedID) judgeHolders(minCount int) HolderState {
	if id.view == nil {
		return Unknown
	}
	replicaCount := id.view.GetReplicaCount()
	if minCount == 0 {
		minCount = max(replicaCount/2+1, quorum.MinHolderCount)
	}
	switch {
	case id.HolderCount >= minCount:
		return Held
	case id.HolderCount == 0 && id.SilentCount < min(quorum.MinHolderCount, replicaCount):
		return Missing
	case id.HolderCount+id.SilentCount < minCount:
		return Thin
	}
	return Unknown
}

// omitWithdrawn removes the failed ids that have left the catalog since the sample was read.
func (a *audit) omitWithdrawn(done func(error)) {
	failed := a.listFailed()
	multihashes := make([][]byte, len(failed))
	for index, id := range failed {
		multihashes[index] = id.Multihash
	}
	var serials []uint64
	var err error
	a.provider.Router.Offload(func() { serials, err = a.provider.Catalog.Get(multihashes) }, func() {
		for index, serial := range serials {
			if serial == 0 {
				failed[index].Multihash = nil
			}
		}
		a.page.IDs = slices.DeleteFunc(a.page.IDs, func(id *AuditedID) bool { return id.Multihash == nil })
		done(err)
	})
}
