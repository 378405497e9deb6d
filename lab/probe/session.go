package main

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/lab/history"
)

type sessionOptions struct {
	peersPath, networkPath, outputPath      string
	originSeconds                           int64
	timeout, uncertainty, recoveryAllowance time.Duration
}

// peer is one entry of the peer list. Its index is its number in the history.
type peer struct {
	Name   string          `json:"name"`
	Role   history.Role    `json:"role"`
	PeerID identity.PeerID `json:"peer_id"`
	API    string          `json:"api"`

	number history.Peer
	client *httpapi.Client
}

// session is one run of a subcommand, with its history file.
type session struct {
	peers   []*peer
	origin  time.Time
	timeout time.Duration
	writer  *history.Writer
}

func readPeers(path string) ([]*peer, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var list struct{ Peers []*peer }
	if err := json.Unmarshal(data, &list); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	for index, p := range list.Peers {
		p.number = history.Peer(index)
		if p.client, err = httpapi.NewClient(p.API); err != nil {
			return nil, fmt.Errorf("peer %q of %s: %w", p.Name, path, err)
		}
	}
	return list.Peers, nil
}

func openSession(options sessionOptions) (*session, error) {
	peers, err := readPeers(options.peersPath)
	if err != nil {
		return nil, err
	}
	network, err := config.LoadNetwork(options.networkPath)
	if err != nil {
		return nil, err
	}
	// A restarted probe must not truncate the history of its predecessor.
	if _, err := os.Stat(options.outputPath); err == nil {
		return nil, fmt.Errorf("--output %s already exists", options.outputPath)
	}
	writer, err := history.CreateFile(options.outputPath)
	if err != nil {
		return nil, err
	}
	s := &session{peers: peers, origin: time.Unix(options.originSeconds, 0), timeout: options.timeout, writer: writer}
	parameters := network.Parameters
	s.recordEvent(0, history.Event{Header: &history.Header{
		FormatVersion:       history.FormatVersion,
		Scenario:            s.getRunName(),
		RecorderUncertainty: options.uncertainty,
		RecoveryAllowance:   options.recoveryAllowance,
		RecordLifetime:      parameters.RecordLifetime,
		ClockTolerance:      parameters.ClockTolerance,
		MembershipLease:     parameters.MembershipLease,
		RepairWindow:        parameters.RepairInterval,
		PreferNewGate:       parameters.PreferNewGate,
		NewOnlyGate:         parameters.NewOnlyGate,
		GateDwell:           parameters.Dwell,
		CensusDelay:         parameters.MembershipLease + parameters.HeartbeatInterval + parameters.ReadingInterval,
	}})
	return s, nil
}

// getRunName differs between origins, so that histories of two runs cannot be merged.
func (s *session) getRunName() string { return fmt.Sprintf("probe %d", s.origin.Unix()) }

func (s *session) getTime() history.Time { return time.Since(s.origin) }

// recordEvent writes event through to the operating system, so that it survives SIGKILL.
func (s *session) recordEvent(at history.Time, event history.Event) {
	event.Time = at
	s.writer.Record(event)
	_ = s.writer.Flush() // Close reports the error.
}

func (s *session) findPeers(names []string) ([]*peer, error) {
	peers := make([]*peer, len(names))
	for i, name := range names {
		index := slices.IndexFunc(s.peers, func(p *peer) bool { return p.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("--peers has no peer named %q", name)
		}
		peers[i] = s.peers[index]
	}
	return peers, nil
}
