package wayfern

import (
	"context"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/node"
)

// HolderState says why [Peer.VerifyProvided] reports an id.
type HolderState string

// The states.
const (
	// Thin means that too few replicas have the record, even if all silent ones do.
	Thin HolderState = "thin"
	// Missing means that no replica has shown it, and fewer than 3 are silent.
	Missing HolderState = "missing"
	// Unknown means that too few replicas have answered.
	Unknown HolderState = "unknown"
)

// AuditedID is a sampled id that too few replicas of one keyspace have shown.
type AuditedID struct {
	// CID is version 1, with the raw codec.
	CID cid.Cid
	// Keyspace is 1 for the old one, and 2 for the new.
	Keyspace                 int
	State                    HolderState
	HolderCount, SilentCount int
}

// VerifyOptions controls an audit. The zero value selects the defaults.
type VerifyOptions struct {
	// SampleRatio is the probability that an id is checked. The default is 0.01. It is raised to give about 100 ids.
	SampleRatio float64
	// MinHolderCount is the holders below which a record is Thin. The default is a majority of its replicas, and at least 3.
	MinHolderCount int
	// OnFailure, if not nil, gets each id that is not held. It runs on the calling goroutine.
	OnFailure func(AuditedID)
}

// KeyspaceAudit counts the sampled ids of one keyspace by their states.
type KeyspaceAudit struct {
	Keyspace int
	// IsRequired is false where the network's phase makes writes best effort.
	IsRequired                                       bool
	HeldCount, ThinCount, MissingCount, UnknownCount int
}

// VerifyProvided asks the servers whether they hold a random sample of the provided ids, in
// each keyspace that the peer writes. options may be nil. It changes nothing, and a record
// that is not held is no error.
func (p *Peer) VerifyProvided(ctx context.Context, options *VerifyOptions) ([]KeyspaceAudit, error) {
	if options == nil {
		options = &VerifyOptions{}
	}
	audits, err := p.node.VerifyProvided(ctx, node.VerifyOptions{SampleRatio: options.SampleRatio, MinHolderCount: options.MinHolderCount},
		func(audit node.KeyspaceAudit, failed []*announce.AuditedID) error {
			for index := 0; index < len(failed) && options.OnFailure != nil; index++ {
				id := failed[index]
				options.OnFailure(AuditedID{cid.NewCidV1(cid.Raw, id.Multihash), int(audit.Keyspace), HolderState(id.State), id.HolderCount, id.SilentCount})
			}
			return nil
		})
	results := make([]KeyspaceAudit, len(audits))
	for index, audit := range audits {
		results[index] = KeyspaceAudit{int(audit.Keyspace), audit.IsRequired, audit.HeldCount, audit.ThinCount, audit.MissingCount, audit.UnknownCount}
	}
	return results, err
}
