package world

import (
	"slices"
	"sync"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

// Observation is one decrypted request or reply.
type Observation struct {
	// Time is that of World.Now.
	Time time.Time
	// From is the sender. A world that cannot tell leaves it Operator.
	From, To NodeID
	// Sender is the peer id of From. It is needed only for authenticated requests.
	Sender  identity.PeerID
	Message wire.Message
	// Encoded is wire.Encode(Message), or nil if the probe must compute that. It is not retained.
	Encoded []byte
}

// Write is one request that a provider sent to announce or renew its own records.
type Write struct {
	Time     time.Time
	From, To NodeID
	Size     int
}

// SeenLease is a record lease on its way from its provider.
type SeenLease struct {
	Time      time.Time
	Provider  NodeID
	Sequence  uint64
	Expiry    time.Time
	Addresses [][]byte
}

// Exposure is a message with multihashes in it that privacy may forbid: any
// message of the new keyspace, and a new peer's own read or write in the old one.
type Exposure struct {
	Time     time.Time
	From     NodeID
	Keyspace keyspace.Version
	// IsWrite means that the message is a provider's write of its own records.
	// The probe cannot tell the version of its software.
	IsWrite  bool
	Contents []Content
}

// ProbeReport is what probes saw. It is plain data.
type ProbeReport struct {
	// Leases may repeat a lease.
	Leases    []SeenLease
	Writes    []Write
	Exposures []Exposure
	// InspectedCount is the number of messages of the new keyspace.
	InspectedCount int
	// IsIncomplete means that observations were lost, as with a killed process.
	IsIncomplete bool
}

// Merge adds other to the report.
func (r *ProbeReport) Merge(other ProbeReport) {
	r.Leases, r.Writes, r.Exposures = append(r.Leases, other.Leases...), append(r.Writes, other.Writes...), append(r.Exposures, other.Exposures...)
	r.InspectedCount += other.InspectedCount
	r.IsIncomplete = r.IsIncomplete || other.IsIncomplete
}

// Probe inspects messages. Many nodes may share one. The zero value is ready,
// and safe for concurrent use.
type Probe struct {
	mutex      sync.Mutex
	report     ProbeReport
	seenLeases map[record.LeaseID]bool
}

// Observe inspects one message.
func (p *Probe) Observe(o Observation) {
	var version keyspace.Version
	var leases []*record.Lease
	isNewRead := false
	switch message := o.Message.(type) {
	case *wire.Query:
		version, isNewRead = message.Context.Keyspace, message.Read != nil && message.Read.ReaderVersion == NewVersion
	case *wire.QueryReply:
		version = message.Context.Keyspace
	case *wire.Store:
		version, leases = message.Context.Keyspace, message.Batch.Leases
	case *wire.Extend:
		version, leases = message.Context.Keyspace, message.Leases
	case *wire.Intent:
		version = message.Context.Keyspace
	case *wire.ExtendReply:
		version = message.Context.Keyspace
	case *wire.Reconcile:
		version = message.Context.Keyspace
	case *wire.ReconcileReply:
		version = message.Context.Keyspace
	case *wire.Convert: // discloses multihashes, as a write of the old keyspace does
		version = OldVersion
	case *wire.ConvertReply:
		version = message.Context.Keyspace
	default:
		return
	}
	// A server that repairs may send its own lease among those of others.
	_, isConvert := o.Message.(*wire.Convert)
	isWrite := isConvert || len(leases) > 0 && !slices.ContainsFunc(leases, func(lease *record.Lease) bool { return lease.Provider != o.Sender })
	if version != NewVersion && !isNewRead && !isWrite {
		return
	}
	if o.Encoded == nil {
		o.Encoded = wire.Encode(o.Message)
	}
	contents := FindContents(o.Encoded)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if version == NewVersion {
		p.report.InspectedCount++
	}
	if len(contents) > 0 {
		p.report.Exposures = append(p.report.Exposures, Exposure{Time: o.Time, From: o.From, Keyspace: version, IsWrite: isWrite, Contents: contents})
	}
	if isWrite {
		p.addWrite(o, leases)
	}
}

func (p *Probe) addWrite(o Observation, leases []*record.Lease) {
	p.report.Writes = append(p.report.Writes, Write{Time: o.Time, From: o.From, To: o.To, Size: len(o.Encoded)})
	if p.seenLeases == nil {
		p.seenLeases = map[record.LeaseID]bool{}
	}
	for _, lease := range leases {
		if !p.seenLeases[lease.ID()] {
			p.seenLeases[lease.ID()] = true
			p.report.Leases = append(p.report.Leases, SeenLease{Time: o.Time, Provider: o.From, Sequence: lease.Sequence, Expiry: lease.GetExpiryTime(), Addresses: lease.Addresses})
		}
	}
}

// Drain returns what the probe saw since the previous call.
func (p *Probe) Drain() (report ProbeReport) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	report, p.report, p.seenLeases = p.report, ProbeReport{}, nil
	return report
}
