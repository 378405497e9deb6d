package coordinator

import (
	"bytes"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/view"
)

// ActiveGovernor is a governor that also asks servers for measurements.
type ActiveGovernor interface {
	// Lead returns the governor of one term of leadership, which may keep what it
	// measures. It starts calls through h only from Advance.
	Lead(h host.Host) policy.Governor
}

func (c *Coordinator) newTermGovernor() policy.Governor {
	if active, isActive := c.governor.(ActiveGovernor); isActive {
		return active.Lead(c.host)
	}
	return c.governor
}

// observer holds what the leader reuses between calls of the governor.
type observer struct {
	servers []policy.Server
	// description is cached for an epoch, because anyone may ask for it.
	description      []byte
	descriptionEpoch view.Epoch
	// unenforced belongs to description.
	unenforced keyspace.Versions
	// outageEpoch and shortageEnds are as in policy.Observation, at the election.
	outageEpoch  view.Epoch
	shortageEnds [keyspace.MaxVersion + 1]view.Epoch
	// lastError limits the log to one line for each run of equal errors.
	lastError string
}

// newObserver notes what a governor has missed before the term that begins now.
func (c *Coordinator) newObserver() (o observer) {
	if c.mayFollowOutage() {
		o.outageEpoch = c.roster.GetEpoch()
	}
	for _, membership := range c.roster.GetMemberships() {
		o.shortageEnds[membership.GetVersion()] = membership.FindShortageEnd(c.network.GetQuorums().GetMinMemberCount())
	}
	return o
}

// observe returns an observation that is valid until the next call.
func (l *leader) observe() *policy.Observation {
	now, servers := l.host.Uptime(), l.observer.servers[:0]
	var suspectCounts [keyspace.MaxVersion + 1]int
	for _, m := range l.roster.GetMemberships() {
		suspectCounts[m.GetVersion()] = m.GetSuspectCount()
	}
	others := slices.DeleteFunc(slices.Clone(l.roster.GetMemberships()), func(m *roster.Membership) bool {
		return m.GetVersion() == keyspace.BaseVersion || m.GetMemberCount() == 0 && suspectCounts[m.GetVersion()] == 0
	})
	for region := range l.roster.GetMembership(keyspace.BaseVersion).GetRegions() {
		for _, server := range region.GetServers() {
			observed := policy.Server{Endpoint: server.GetEndpoint(), Silence: now - l.electionTime}
			if l.addStatus(&observed, keyspace.BaseVersion, server); observed.Listed|observed.Suspected == 0 {
				continue
			}
			for _, other := range others {
				l.addStatus(&observed, other.GetVersion(), other.FindServer(observed.Endpoint.ID))
			}
			observed.Software = (observed.Listed | observed.Suspected).Max()
			if held := l.leases[server]; held != nil && held.hasRenewed {
				observed.Software = held.software // a downgraded server stays listed in the later keyspace for a lease
				observed.Silence, observed.Report, observed.HasReport = now-held.renewalTime, held.report, true
			}
			servers = append(servers, observed)
		}
	}
	l.observer.servers = servers
	for version, end := range l.observer.shortageEnds {
		if end <= l.roster.GetHorizon() {
			l.observer.shortageEnds[version] = 0
		}
	}
	return &policy.Observation{
		IsRebuilt:     l.network.RebuildEpoch != 0,
		OutageEpoch:   l.observer.outageEpoch,
		ShortageEnds:  l.observer.shortageEnds,
		Epoch:         l.roster.GetEpoch(),
		EpochLag:      max(l.applyTime-l.electionTime-l.roster.GetEpoch().Since(l.electionEpoch), 0),
		Policy:        new(l.roster.GetPolicy()),
		IsInstalled:   l.roster.IsPolicyInstalled(),
		IsEnforced:    l.isPolicyEnforced(),
		LeaderAge:     now - l.electionTime,
		SuspectCounts: suspectCounts,
		Servers:       servers,
	}
}

// addStatus omits a suspect WriteGrace after its removal, when it no longer acknowledges writes.
// Its keys stay held until the horizon, for which no phase step waits.
func (l *leader) addStatus(observed *policy.Server, version keyspace.Version, server *roster.Server) {
	if server.IsMember() {
		observed.Listed |= keyspace.NewVersions(version)
	} else if server.IsSuspect() && l.roster.GetEpoch().Since(server.GetRemovalEpoch()) < l.network.WriteGrace {
		observed.Suspected |= keyspace.NewVersions(version)
	}
}

// govern adds the next command and the governor's decision to entry.
func (l *leader) govern(entry *roster.Entry) {
	var state []byte
	entry.Command, state = l.takeCommand(entry)
	if l.governor != nil {
		state, entry.Policy = l.advanceGovernor(state)
	}
	if !bytes.Equal(state, l.roster.GetGovernorState()) {
		entry.HasGovernorState, entry.GovernorState = true, state
	}
}

// advanceGovernor discards the whole decision if its policy is not allowed.
func (l *leader) advanceGovernor(state []byte) ([]byte, *policy.Policy) {
	nextState, next, err := l.governor.Advance(slices.Clone(state), l.observe())
	if err == nil && next != nil {
		if err = l.roster.CheckPolicy(next); err == nil {
			// A committed entry that cannot be decoded would stop every coordinator.
			err = codec.Decode(codec.Encode(next), &policy.Policy{})
		}
	}
	if err == nil {
		l.observer.lastError = ""
		return nextState, next
	}
	if l.observer.lastError != err.Error() {
		l.observer.lastError = err.Error()
		l.logger.Error("discarding the governor's decision", "error", err)
	}
	return state, nil
}

func (l *leader) describeGovernor() ([]byte, error) {
	o := &l.observer
	if l.governor != nil && (o.description == nil || o.descriptionEpoch != l.roster.GetEpoch()) {
		observation := l.observe()
		description, err := l.governor.Describe(slices.Clone(l.roster.GetGovernorState()), observation)
		if enforcing, isEnforcing := l.governor.(enforcingGovernor); isEnforcing && err == nil {
			o.unenforced, err = enforcing.GetUnenforcedKeyspaces(slices.Clone(l.roster.GetGovernorState()), observation)
		}
		if err != nil {
			return nil, err
		}
		o.description, o.descriptionEpoch = description, l.roster.GetEpoch()
	}
	return o.description, nil
}
