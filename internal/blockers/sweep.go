package blockers

import (
	"errors"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxCallCount gives about 3,000 servers a second at a round trip of 100 ms, which is what one core can open sessions with.
	maxCallCount = 1024
	// maxAttemptCount repeats a call that was lost or refused.
	maxAttemptCount = 2
	// maxPageAttemptCount attempts, pageRetryDelay apart, outlast an election.
	maxPageAttemptCount = 8
	pageRetryDelay      = time.Second
)

var stateNames = map[wire.ServerState]string{wire.ServerActive: "active", wire.ServerSilent: "silent", wire.ServerSuspected: "suspected"}

// Config is what a sweep is made of.
type Config struct {
	Host           host.Host
	Client         *membership.Client
	RequestTimeout time.Duration
	// RenewInterval is how often servers get new revisions, and so new operators.
	RenewInterval time.Duration
	// ResolveView, if not nil, precedes the second call to a silent server. Host can relay that only with the server's view.
	ResolveView func(server identity.PeerID, done func())
	// Authorization is nil to list only the old servers, which are public. No server is asked then.
	Authorization *policy.CensusAuthorization
}

// sweep asks the servers of each page of the member list while it fetches the next.
type sweep struct {
	Config
	tally  *Tally
	window flow.Window
	// pendingCount is the servers without a result, plus 1 until the last page has arrived.
	pendingCount int
	// done is nil once the sweep has ended.
	done func(*Tally, error)
}

// Start runs a sweep as callbacks of config.Host. It fails only if no leader lists the servers.
func Start(config Config, done func(*Tally, error)) (cancel func()) {
	s := &sweep{Config: config, tally: newTally(), pendingCount: 1, done: done}
	s.window.SetLimit(maxCallCount)
	s.fetchPage(keyspace.Position{}, 1)
	return func() { s.done = nil }
}

func (s *sweep) fetchPage(after keyspace.Position, attemptNumber int) {
	request := &wire.GetServers{States: 1<<wire.ServerLost - 1, IsOld: s.Authorization == nil, After: after, Limit: wire.MaxServerCount}
	membership.CallCoordinator(s.Client, request, s.RequestTimeout, func(page *wire.Servers, err error) {
		switch {
		case s.done == nil:
		case err == nil:
			s.addPage(page)
		case attemptNumber < maxPageAttemptCount && after != keyspace.Position{}:
			s.Host.AfterFunc(pageRetryDelay, func() { s.fetchPage(after, attemptNumber+1) })
		default:
			s.finish(nil, err)
		}
	})
}

func (s *sweep) addPage(page *wire.Servers) {
	report := &s.tally.report
	report.ServerCount = page.Counts[wire.ServerActive] + page.Counts[wire.ServerSilent] + page.Counts[wire.ServerSuspected]
	for _, server := range page.List {
		rowIndex := -1
		if server.Software == keyspace.BaseVersion {
			rowIndex = len(report.Servers)
			report.Servers = append(report.Servers, Server{ID: server.Endpoint.ID, Address: server.Endpoint.Address, State: stateNames[server.State], Owner: server.Owner})
		}
		if s.Authorization != nil && server.State != wire.ServerSuspected {
			s.pendingCount++
			s.window.Submit(1, func(release func()) { s.askServer(&server, rowIndex, 1, release) })
		}
	}
	if page.HasMore && len(page.List) > 0 {
		s.fetchPage(page.List[len(page.List)-1].Endpoint.ID.Position(), 1)
	} else {
		s.countResult()
	}
}

// askServer gives the row at rowIndex its release, unless rowIndex is negative.
func (s *sweep) askServer(server *wire.ServerStatus, rowIndex, attemptNumber int, release func()) {
	if s.done == nil {
		return // without a release, no queued call starts
	}
	host.Call(s.Host, server.Endpoint, &wire.GetOldPeers{Authorization: *s.Authorization}, s.RequestTimeout, func(reply *wire.OldPeers, err error) {
		report := &s.tally.report
		switch failure, isFailure := errors.AsType[*wire.Failure](err); {
		case err == nil:
			if s.tally.addReply(server.Endpoint, reply); rowIndex >= 0 && reply.Profile != nil {
				report.Servers[rowIndex].Release = reply.Profile.Sanitize().Release
			}
		case isFailure && failure.Reason == wire.FailureForbidden && attemptNumber < maxAttemptCount: // the operator may just have been added
			release()
			s.Host.AfterFunc(2*s.RenewInterval, func() {
				s.window.Submit(1, func(release func()) { s.askServer(server, rowIndex, attemptNumber+1, release) })
			})
			return
		case isFailure && failure.Reason == wire.FailureForbidden:
			report.RefusedCount, report.Refusal = report.RefusedCount+1, failure.Error()
		case attemptNumber < maxAttemptCount && server.State == wire.ServerActive:
			if repeat := func() { s.askServer(server, rowIndex, attemptNumber+1, release) }; s.ResolveView != nil && !isFailure {
				s.ResolveView(server.Endpoint.ID, repeat)
			} else {
				repeat()
			}
			return
		}
		release()
		s.countResult()
	})
}

func (s *sweep) countResult() {
	if s.pendingCount--; s.pendingCount == 0 {
		s.finish(s.tally, nil)
	}
}

func (s *sweep) finish(tally *Tally, err error) {
	if done := s.done; done != nil {
		s.done = nil
		done(tally, err)
	}
}
