package announce

import (
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
)

const (
	// minBestEffortWaitFactor is the hedge delays that an announce waits for a
	// keyspace that is not required, which may need a walk first.
	minBestEffortWaitFactor = 5
	// maxBestEffortWait keeps that keyspace's busy servers from doubling a long call. Its write goes on.
	maxBestEffortWait = 10 * time.Second
)

// announcement runs a write in every keyspace that the policy names. The result
// counts only writes that began under the newest policy, because the holders of
// a keyspace that was not required may have left since.
type announcement struct {
	provider *Provider
	// write runs its done in a later callback. With isRepeat it replaces its
	// earlier result for the keyspace.
	write func(version keyspace.Version, isRepeat bool, done func())
	// done reports the results, and release, if not nil, ends the use of the network.
	done, release func()

	started, finished keyspace.Versions
	// sequences has the policy under which each keyspace's write began.
	sequences [keyspace.MaxVersion + 1]uint64
	startTime time.Duration
	timer     *host.Timer
	isDone    bool
}

// selectAnnouncedKeyspaces returns those that the policy names. A restored catalog also writes the retained ones, which may alone have its withdrawals.
func (p *Provider) selectAnnouncedKeyspaces() keyspace.Versions {
	versions := p.Router.Directory.GetPolicy().GetWriteKeyspaces(p.getVersion())
	for version := keyspace.BaseVersion; version <= keyspace.MaxVersion && p.restoreSequence != nil; version++ {
		if p.isRetained(version) {
			versions |= keyspace.NewVersions(version)
		}
	}
	return versions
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
		for _, version := range p.selectAnnouncedKeyspaces().List() {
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
		p.noteUnannouncedKeyspaces()
		a.done()
	default:
		a.timer.Schedule(max(minBestEffortWaitFactor*p.Router.GetHedgeDelay(), min(p.Router.Uptime()-a.startTime, maxBestEffortWait)))
	}
	if a.isDone && a.finished == a.started && a.release != nil {
		a.release()
	}
}

func (a *announcement) startWrite(version keyspace.Version, sequence uint64) {
	only, isRepeat := keyspace.NewVersions(version), a.started.Contains(version)
	a.started, a.finished, a.sequences[version] = a.started|only, a.finished&^only, sequence
	a.write(version, isRepeat, func() {
		a.finished |= only
		a.advance(false)
	})
}
