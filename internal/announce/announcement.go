package announce

import (
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// minBestEffortWaitFactor is the hedge delays that an announce waits for a
// keyspace that is not required, which may need a walk first.
const minBestEffortWaitFactor = 5

// announcement writes some items in every keyspace that the policy names. The
// result counts only writes that began under the newest policy, because the
// holders of a keyspace that was not required may have left since.
type announcement struct {
	provider *Provider
	items    []store.Provided
	leases   signedLeases
	timeout  time.Duration
	// isRenewal means that holders may have the records already.
	isRenewal bool
	// done reports the results, and release ends the use of the network.
	done, release func()

	placements        [keyspace.MaxVersion + 1][]wire.Placement
	started, finished keyspace.Versions
	// sequences has the policy under which each keyspace's write began.
	sequences [keyspace.MaxVersion + 1]uint64
	startTime time.Duration
	timer     *host.Timer
	isDone    bool
}

func (a *announcement) start() {
	a.startTime = a.provider.Router.Uptime()
	a.timer = host.NewTimer(a.provider.Router, func() { a.advance(true) })
	a.advance(false)
}

func (a *announcement) advance(hasWaited bool) {
	p := a.provider
	policy := p.Router.Directory.GetPolicy()
	if !a.isDone {
		for _, version := range policy.GetWriteKeyspaces(p.getVersion()).List() {
			if !a.started.Contains(version) || (a.finished&policy.Required).Contains(version) && a.sequences[version] != policy.Sequence {
				a.startWrite(version, policy.Sequence)
			}
		}
	}
	switch {
	case a.isDone, !a.finished.ContainsAll(policy.Required):
	case hasWaited || a.finished == a.started:
		a.isDone = true
		a.timer.Stop()
		a.done()
	default:
		a.timer.Schedule(max(minBestEffortWaitFactor*p.Router.GetHedgeDelay(), p.Router.Uptime()-a.startTime))
	}
	if a.isDone && a.finished == a.started {
		a.release()
	}
}

func (a *announcement) startWrite(version keyspace.Version, sequence uint64) {
	only, isRepeat := keyspace.NewVersions(version), a.isRenewal || a.started.Contains(version)
	a.started, a.finished, a.sequences[version] = a.started|only, a.finished&^only, sequence
	a.placements[version] = a.provider.write(version, a.items, a.leases, isRepeat, a.timeout, func() {
		a.finished |= only
		a.advance(false)
	})
}

func (a *announcement) getUnconfirmed() (multihashes [][]byte) {
	for offset, item := range a.items {
		if !a.getResult(offset).IsStored {
			multihashes = append(multihashes, item.Multihash)
		}
	}
	return multihashes
}

func (a *announcement) getResult(offset int) Result {
	result := Result{Expiry: a.leases[0].GetExpiryTime()}
	var confirmed keyspace.Versions
	for _, version := range a.started.List() {
		placement := a.placements[version][offset]
		if result.HolderCounts[version] = placement.HolderCount; placement.IsConfirmed {
			confirmed |= keyspace.NewVersions(version)
		}
	}
	result.IsStored = confirmed.ContainsAll(a.provider.Router.Directory.GetPolicy().Required)
	return result
}
