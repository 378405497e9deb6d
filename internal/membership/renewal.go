package membership

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

// silentProbeCount is the probe intervals without any request after which a server
// has the coordinators test its address. Their query ends the silence.
const silentProbeCount = 6

type renewal struct {
	timer *host.Timer
	// attempt rises to discard the renewal in progress.
	attempt   int
	isRunning bool
	// hasFailed is about the latest attempt.
	hasFailed bool
	// err is that of the latest attempt.
	err error
	// isRefused is about the latest attempt that the coordinators answered.
	isRefused bool
	// loggedRefusal is the reason of that refusal, or empty.
	loggedRefusal string
	// isFailing limits the log to one line for each run of failures.
	isFailing bool
	// successTime is that of the last grant, or of the start.
	successTime time.Duration
	// certificateTime is that of the last grant, or 0 after a failure.
	certificateTime int64
	reads           readHealth
	// saveStartTime is that of the health check's write in progress, or nil.
	saveStartTime *time.Duration
	// savedCounter is the counter that the latest finished health check has made durable, or 0 if its write failed.
	savedCounter uint64
	// resumeLeave is a Leave that waits for the coordinators to check the disk, or nil.
	resumeLeave func()
}

// DrawRenewalPeriod returns the time from a granted request to the next: at most interval.
func DrawRenewalPeriod(h host.Host, interval time.Duration) time.Duration {
	return interval*7/8 + host.Jitter(h, interval/10)
}

// DrawRetryDelay returns the delay after a failed renewal. It is longer if
// isLeaseLost, because frequent retries then only add to an overload.
func DrawRetryDelay(h host.Host, interval time.Duration, isLeaseLost bool) time.Duration {
	if isLeaseLost {
		return host.Jitter(h, interval)
	}
	return host.Jitter(h, interval/5)
}

func (m *Member) newDisk(counter uint64) wire.Disk {
	return wire.Disk{Keyspace: m.config.Keyspace, Incarnation: m.state.incarnation, Counter: counter}
}

func (m *Member) startRenewal(send renewalSender) {
	m.renewal.isRunning = true
	m.renewal.timer.Stop()
	attempt, interval := m.renewal.attempt, m.config.Network.RenewInterval
	m.checkHealth(func(err error) {
		if attempt != m.renewal.attempt {
			return
		}
		if err != nil {
			wasFailing := m.renewal.isFailing
			if m.finishRenewal(err, interval/5); m.renewal.isFailing && !wasFailing {
				m.OnUnhealthy()
			}
			return
		}
		request, sendTime := m.newRenew(), m.config.Host.Uptime()
		send(request, func(grant *wire.Grant, err error) {
			if attempt != m.renewal.attempt {
				return
			}
			if err == nil {
				err = m.acceptGrant(request, grant, sendTime)
			}
			interval = m.config.Network.RenewInterval // the grant may have changed it
			delay := DrawRenewalPeriod(m.config.Host, interval) - (m.config.Host.Uptime() - sendTime)
			if failure, isFailure := errors.AsType[*wire.Failure](err); isFailure && failure.Reason == wire.FailureStaleDisk {
				m.config.Logger.Warn("the disk is older than the last renewal; rejoining without coverage", "keyspace", m.config.Keyspace)
				m.reincarnate()
			} else if !errors.Is(err, ErrNoCoordinator) {
				m.logRefusal(failure)
				m.renewal.isRefused = isFailure
			}
			if err != nil || m.fenceEpoch > m.state.knownEpoch {
				delay = DrawRetryDelay(m.config.Host, interval, m.renewal.isFailing)
			}
			m.finishRenewal(err, max(delay, 0))
		})
	})
}

// logRefusal logs each new reason at once, since a refusal needs an operator. failure may be nil.
func (m *Member) logRefusal(failure *wire.Failure) {
	var reason string
	if failure != nil && failure.Reason == wire.FailureRefused {
		reason = failure.Error()
	}
	if reason != "" && reason != m.renewal.loggedRefusal {
		m.config.Logger.Warn("the coordinators refuse this server", "keyspace", m.config.Keyspace, "error", reason)
	}
	m.renewal.loggedRefusal = reason
}

func (m *Member) newRenew() *wire.Renew {
	request := &wire.Renew{
		Disk:             m.newDisk(m.renewal.savedCounter),
		Address:          m.config.Self.Address,
		Software:         m.config.Software,
		PolicySequence:   m.config.Directory.getCertifiedSequence(),
		RevisionSequence: m.config.Directory.Configuration.GetSequence(),
		TimestampTime:    m.config.Directory.Timestamps.GetTrusted().GetTime(),
		NeedsDialBack:    m.config.Client.measureSilence() > silentProbeCount*m.config.Network.ProbeInterval && !m.isOverloaded() || !m.isValidated,
		Process:          m.getProcess(),
		Witness:          &wire.Witness{Epoch: m.state.knownEpoch},
	}
	if m.state.view != nil {
		request.ViewEpoch = m.state.view.Epoch
	}
	if m.config.GetReport != nil {
		request.Report = m.config.GetReport()
	}
	if m.config.GetCertificate != nil {
		if certificate := m.config.GetCertificate(); certificate != nil && certificate.IssueTime > m.renewal.certificateTime {
			request.Certificate = certificate
		}
	}
	return request
}

func (m *Member) finishRenewal(err error, delay time.Duration) {
	if err == nil {
		m.renewal.successTime = m.config.Host.Uptime()
	} else {
		m.renewal.certificateTime = 0
	}
	// Shorter failures are normal during an election.
	isFailing := m.config.Host.Uptime()-m.renewal.successTime >= m.config.Network.MembershipLease
	if isFailing && !m.renewal.isFailing {
		m.config.Logger.Warn("cannot renew the membership lease", "keyspace", m.config.Keyspace, "error", err)
	} else if err == nil && m.renewal.isFailing {
		m.config.Logger.Info("renewed the membership lease", "keyspace", m.config.Keyspace)
	}
	m.renewal.isRunning, m.renewal.hasFailed, m.renewal.isFailing = false, err != nil, isFailing
	m.renewal.err = err
	// A single coordinator redirects only a caller that lacks a revision.
	if client := m.config.Client; isFailing && client.redirectCount >= maxRedirectCount || len(*client.committee) == 1 && client.redirectCount > 0 {
		client.RefreshConfiguration(m.config.Directory.Configuration, func() {})
	}
	m.renewal.timer.Schedule(delay)
	m.OnRenewal()
	if resume := m.renewal.resumeLeave; resume != nil {
		m.renewal.resumeLeave = nil
		resume()
	}
}

// GetRenewalError returns why the latest renewal failed, or nil.
func (m *Member) GetRenewalError() error {
	if startTime, interval := m.renewal.saveStartTime, m.config.Network.RenewInterval; startTime != nil && m.config.Host.Uptime()-*startTime > interval {
		return fmt.Errorf("the disk has not finished a write within %v", interval)
	}
	return m.renewal.err
}

// IsRefused reports whether the coordinators refuse to list the server, as when it cannot be dialled.
func (m *Member) IsRefused() bool { return m.renewal.isRefused }

func (m *Member) acceptGrant(request *wire.Renew, grant *wire.Grant, sendTime time.Duration) error {
	directory, previous, wasValidated := m.config.Directory, m.state.view, m.isValidated
	if directory.Configuration.Absorb(&grant.Update); grant.Update.Sequence != directory.Configuration.GetSequence() {
		return fmt.Errorf("the grant has revision %d of the network's configuration, and this server has %d", grant.Update.Sequence, directory.Configuration.GetSequence())
	}
	if epoch := m.GetRebuildEpoch(); request.RevisionSequence < uint64(epoch) || m.state.rebuildEpoch != rebuildEpoch(epoch) {
		return fmt.Errorf("the renewal does not belong to the coordinators' history, which began in epoch %d", epoch)
	}
	if directory.AddPolicy(grant.Policy); grant.Policy != nil && grant.Policy.Sequence > directory.GetPolicy().Sequence {
		return errors.New("the grant's policy is not certified")
	}
	directory.Timestamps.addGranted(grant.Timestamp, m.config.Host.Now())
	if m.config.Keyspace == keyspace.BaseVersion {
		directory.UpgradeNotice = grant.UpgradeNotice
	}
	grantedEpoch := request.ViewEpoch
	if grant.View != nil {
		granted := directory.AddView(grant.View)
		if granted == nil {
			return errors.New("the grant's view is not certified")
		}
		grantedEpoch = granted.Epoch
		m.adopt(granted)
	}
	if m.state.view == nil {
		return errors.New("the grant has no view of this server's region")
	}
	m.isValidated, m.leaseEnd, m.writeGrace = true, sendTime+m.config.Network.MembershipLease, m.config.Network.WriteGrace
	m.renewal.certificateTime, m.state.legacyDeadline = grant.CertificateTime, max(m.state.legacyDeadline, grant.LegacyDeadline)
	m.advanceCounter(request.Disk.Counter)
	hasNewWaiver := false
	if m.state.view.Epoch == grantedEpoch { // otherwise a peer handed over a newer view meanwhile
		m.isSettled, m.horizon = grant.IsSettled, grant.Horizon
		region := m.state.view.Prefix.Set()
		m.state.coverage = m.state.coverage.Add(region, coverage.Interval{Last: grant.Horizon}).Trim(grant.Horizon)
		hasNewWaiver, m.waivers = !slices.Equal(m.waivers, grant.Waivers), grant.Waivers
		m.acceptFilterGrant(grant)
		m.extendView(grant.Epoch)
	}
	if !wasValidated || m.state.view != previous || hasNewWaiver {
		m.OnChange()
	}
	return nil
}

// reincarnate forgets everything that a rolled-back disk claims. Its records
// stay, because readers verify them.
func (m *Member) reincarnate() {
	m.state = durableState{incarnation: m.config.Host.Random().Uint64(), rebuildEpoch: rebuildEpoch(m.GetRebuildEpoch()), legacyDeadline: m.state.legacyDeadline}
	m.isValidated, m.isSettled, m.previous, m.counterState = false, false, nil, counterInherited
	m.generation, m.renewal.savedCounter = m.generation+1, 0
	m.setView(nil)
	m.setCoverage(nil)
}
