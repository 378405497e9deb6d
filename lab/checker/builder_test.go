package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/wayfern/wayfern/lab/history"
)

const (
	serverCount               = 30 // server i is the i-th closest to key position 0
	providerPeer history.Peer = 100
	readerPeer   history.Peer = 101
	// The three coordinators have consecutive numbers.
	firstCoordinator history.Peer = 200

	trackedContent history.Content = 1
	absentContent  history.Content = 2
	trackedExpiry                  = 610 // of the lease that addAnnounce signs at 10 s
)

// builder writes a synthetic history. Its times are in seconds.
type builder struct {
	header history.Header
	events []history.Event
	calls  uint64
}

func convertSeconds(seconds float64) history.Time {
	return history.Time(seconds * float64(time.Second))
}

// newBuilder starts an upgraded network in phase, with one correct lookup.
func newBuilder(phase history.Phase) *builder {
	b := &builder{header: history.Header{
		FormatVersion: history.FormatVersion, SignedLeasesRecorded: true,
		RecordLifetime: 600 * time.Second, ClockTolerance: 2 * time.Second, MembershipLease: 3 * time.Second,
		RepairWindow: 7 * time.Second, RecoveryAllowance: 5 * time.Second,
		PreferNewGate: 0.70, NewOnlyGate: 0.95, GateDwell: 10 * time.Second, CensusDelay: 4 * time.Second,
		MinMemberCount: 8, PolicyDelay: 5 * time.Second,
		Pacing: history.PacingLimits{BytesPerSecond: 1000, RequestsPerSecond: 10, DestinationsPerBin: 5},
	}}
	b.add(0, history.Event{Header: &b.header})
	b.addPolicy(0, 1, phase)
	for i := range history.Peer(serverCount) {
		b.addServerStart(0, i, history.V2, history.DiskWiped)
	}
	for i := range history.Peer(3) {
		b.add(0, history.Event{PeerStart: &history.PeerStart{Peer: firstCoordinator + i, Role: history.RoleCoordinator}})
	}
	b.addProviderStart(0, history.DiskWiped)
	b.addReaderStart(0, history.DiskWiped)
	b.add(2, history.Event{Lookup: &history.Lookup{Scheduled: time.Second, Reader: readerPeer, Version: history.V2,
		Content: absentContent, Outcome: history.NotFound}})
	return b
}

func (b *builder) add(at float64, event history.Event) {
	event.Time = convertSeconds(at)
	b.events = append(b.events, event)
}

func (b *builder) addServerStart(at float64, peer history.Peer, version history.Version, disk history.DiskState) {
	b.add(at, history.Event{PeerStart: &history.PeerStart{Peer: peer, Role: history.RoleServer, Version: version,
		Position: fmt.Sprintf("%064x", peer), Disk: disk}})
}

func (b *builder) addProviderStart(at float64, disk history.DiskState) {
	b.add(at, history.Event{PeerStart: &history.PeerStart{Peer: providerPeer, Role: history.RoleClient,
		Version: history.V2, Disk: disk, Addresses: []string{"first"}}})
}

func (b *builder) addReaderStart(at float64, disk history.DiskState) {
	b.add(at, history.Event{PeerStart: &history.PeerStart{Peer: readerPeer, Role: history.RoleClient, Disk: disk}})
}

func (b *builder) addStops(at float64, peers ...history.Peer) {
	for _, peer := range peers {
		b.add(at, history.Event{PeerStop: &history.PeerStop{Peer: peer}})
	}
}

func (b *builder) addPolicy(at float64, sequence uint64, phase history.Phase) *history.PolicyIssued {
	issued := &history.PolicyIssued{Sequence: sequence, Phase: phase}
	b.add(at, history.Event{PolicyIssued: issued})
	return issued
}

// addStep adds a justified phase change that is installed 3 s after its issue.
func (b *builder) addStep(at float64, sequence uint64, phase history.Phase) *history.PolicyIssued {
	b.addAdoption(0, 1)
	b.addCommand(at, history.CommandStepBack)
	b.add(at+3, history.Event{PolicyInstalled: &history.PolicyInstalled{Sequence: sequence}})
	return b.addPolicy(at, sequence, phase)
}

func (b *builder) addAdoption(at, share float64) {
	b.add(at, history.Event{Adoption: &history.Adoption{ServerShare: 1, ClientShare: share}})
}

func (b *builder) addCommand(at float64, name history.Command) {
	b.add(at, history.Event{Operator: &history.Operator{Command: name}})
}

func (b *builder) addStepRequest(sent, acknowledged float64) {
	request := &history.Operator{Command: history.CommandStepBack, ID: len(b.events)}
	b.add(sent, history.Event{Operator: request})
	b.add(acknowledged, history.Event{Operator: request})
}

func (b *builder) addLease(at, expiry float64, addresses ...string) {
	b.add(at, history.Event{LeaseSigned: &history.LeaseSigned{Provider: providerPeer, Expiry: convertSeconds(expiry), Addresses: addresses}})
}

// addRenewal adds a renewal of all stored ids that is confirmed after 1 s.
func (b *builder) addRenewal(at float64) {
	b.addLease(at, at+600)
	b.add(at+1, history.Event{LeaseConfirmed: &history.LeaseConfirmed{Provider: providerPeer,
		Start: convertSeconds(at), Expiry: convertSeconds(at + 600)}})
}

// addAnnounce announces trackedContent during [at, at+1].
func (b *builder) addAnnounce(at float64, outcome history.Outcome) *history.AnnounceResult {
	b.calls++
	contents := []history.Content{trackedContent}
	results := []history.AnnounceResult{{Contents: contents, Outcome: outcome, Expiry: convertSeconds(at + 600)}}
	b.add(at, history.Event{AnnounceStart: &history.AnnounceStart{Provider: providerPeer, Call: b.calls, Contents: contents}})
	b.addLease(at, at+600)
	b.add(at+1, history.Event{AnnounceEnd: &history.AnnounceEnd{Provider: providerPeer, Call: b.calls, Results: results}})
	return &results[0]
}

func (b *builder) addWithdrawal(at float64) {
	b.add(at, history.Event{Withdrawal: &history.Withdrawal{Provider: providerPeer, Contents: []history.Content{trackedContent}}})
}

// addLookup looks up trackedContent during [at, at+1].
func (b *builder) addLookup(at float64, version history.Version, outcome history.Outcome) *history.Lookup {
	call := &history.Lookup{Scheduled: convertSeconds(at), Reader: readerPeer, Version: version, Content: trackedContent, Outcome: outcome}
	if outcome == history.Found {
		call.Providers = []history.ProviderRecord{{Provider: providerPeer, Expiry: convertSeconds(trackedExpiry), Addresses: []string{"first"}}}
	}
	b.add(at+1, history.Event{Lookup: call})
	return call
}

func (b *builder) addMiss(at float64) { b.addLookup(at, history.V2, history.NotFound) }

func (b *builder) addHit(at, expiry float64) *history.ProviderRecord {
	returned := &b.addLookup(at, history.V2, history.Found).Providers[0]
	returned.Expiry = convertSeconds(expiry)
	return returned
}

func (b *builder) addHolders(at float64, keyspace history.Version, holders ...history.Peer) *history.Holders {
	sample := &history.Holders{Content: trackedContent, Provider: providerPeer, Keyspace: keyspace,
		Position: fmt.Sprintf("%064x", 0), Holders: holders, Expiry: convertSeconds(trackedExpiry)}
	b.add(at, history.Event{Holders: sample})
	return sample
}

func (b *builder) addFault(start, end float64, kind history.FaultKind, peers ...history.Peer) *history.FaultStart {
	begun := &history.FaultStart{ID: len(b.events), Kind: kind, Peers: peers}
	if kind == history.FaultPartition {
		begun.Peers, begun.Sides = nil, [][]history.Peer{peers, {readerPeer}}
	}
	b.add(start, history.Event{FaultStart: begun})
	b.add(end, history.Event{FaultEnd: &history.FaultEnd{ID: begun.ID}})
	return begun
}

// addSplit separates side from all other peers.
func (b *builder) addSplit(start, end float64, side ...history.Peer) *history.FaultStart {
	var others []history.Peer
	for peer := range firstCoordinator + 3 {
		if !slices.Contains(side, peer) {
			others = append(others, peer)
		}
	}
	split := b.addFault(start, end, history.FaultPartition)
	split.Sides = [][]history.Peer{side, others}
	return split
}

// listPeers returns count consecutive peers from first.
func listPeers(first history.Peer, count int) (peers []history.Peer) {
	for i := range history.Peer(count) {
		peers = append(peers, first+i)
	}
	return peers
}

// addRecord announces trackedContent at 10 s and shows it on servers 0 to 2 at 12 s.
func (b *builder) addRecord(outcome history.Outcome) {
	b.addAnnounce(10, outcome)
	b.addHolders(12, history.V1, 0, 1, 2)
}

// addCrashAtFirstList stops peers at the instant of addRecord's list. No later list has a holder.
func (b *builder) addCrashAtFirstList(peers ...history.Peer) {
	b.addRecord(stored)
	b.addStops(12, peers...)
	b.addHolders(30, history.V1)
	b.addHolders(45, history.V1)
}
