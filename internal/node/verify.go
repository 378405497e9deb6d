package node

import (
	"context"
	"fmt"
	"hash/maphash"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/keyspace"
)

const (
	// DefaultSampleRatio is that of VerifyOptions.
	DefaultSampleRatio = 0.01
	// minSampleCount keeps the sample of a small catalog from being empty.
	minSampleCount = 100
)

// VerifyOptions controls VerifyProvided. The zero value selects the defaults.
type VerifyOptions struct {
	// SampleRatio is the probability that an id is checked, up to 1. It is raised to give about 100 ids.
	SampleRatio float64
	// MinHolderCount is as in announce.AuditOptions.
	MinHolderCount int
}

// KeyspaceAudit counts the sampled ids of one keyspace by their states.
type KeyspaceAudit struct {
	Keyspace keyspace.Version `json:"keyspace"`
	// IsRequired is false where writes are best effort.
	IsRequired   bool `json:"is_required"`
	HeldCount    int  `json:"held"`
	ThinCount    int  `json:"thin"`
	MissingCount int  `json:"missing"`
	UnknownCount int  `json:"unknown"`
}

// Validate returns an error for a value that is out of range.
func (o VerifyOptions) Validate() error {
	if isInRange := o.SampleRatio >= 0 && o.SampleRatio <= 1; !isInRange {
		return fmt.Errorf("the sample is %g%%, expected above 0%% and at most 100%%", 100*o.SampleRatio)
	}
	if o.MinHolderCount < 0 || o.MinHolderCount > keyspace.ReplicaCount {
		return fmt.Errorf("the minimum of holders is %d, expected 1 to %d", o.MinHolderCount, keyspace.ReplicaCount)
	}
	return nil
}

// VerifyProvided asks the replicas for one random sample of the catalog, in each keyspace that the peer writes.
// onPage gets the counts so far, and the latest ids that are not held. Its error ends the audit.
func (n *Node) VerifyProvided(ctx context.Context, options VerifyOptions, onPage func(KeyspaceAudit, []*announce.AuditedID) error) (audits []KeyspaceAudit, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	type plan struct {
		written, required keyspace.Versions
		idCount           int
	}
	p, err := await(ctx, &n.process, func(done func(plan, error)) func() {
		n.peer.Router.Policy.Check(func(bool) {
			written, required := n.peer.GetProvider().GetWrittenKeyspaces()
			done(plan{written, required, n.peer.GetProvider().Catalog.GetCount()}, nil)
		})
		return nil
	})
	if options.SampleRatio == 0 {
		options.SampleRatio = DefaultSampleRatio
	}
	ratio, seed := max(options.SampleRatio, minSampleCount/float64(max(p.idCount, 1))), maphash.MakeSeed()
	auditOptions := announce.AuditOptions{
		MinHolderCount: options.MinHolderCount,
		IsSampled:      func(serial uint64) bool { return float64(maphash.Comparable(seed, serial)>>11)/(1<<53) < ratio },
	}
	for version := keyspace.BaseVersion; version <= keyspace.MaxVersion && err == nil; version++ {
		if p.written.Contains(version) {
			audits = append(audits, KeyspaceAudit{Keyspace: version, IsRequired: p.required.Contains(version)})
			err = n.auditKeyspace(ctx, &audits[len(audits)-1], auditOptions, onPage)
		}
	}
	return audits, err
}

func (n *Node) auditKeyspace(ctx context.Context, audit *KeyspaceAudit, options announce.AuditOptions, onPage func(KeyspaceAudit, []*announce.AuditedID) error) error {
	counts := map[announce.HolderState]*int{announce.Held: &audit.HeldCount, announce.Thin: &audit.ThinCount, announce.Missing: &audit.MissingCount, announce.Unknown: &audit.UnknownCount}
	for start, version := uint64(0), audit.Keyspace; ; {
		pageStart := start // after a cancellation, the event loop may still read it
		page, err := await(ctx, &n.process, func(done func(announce.AuditPage, error)) func() {
			n.peer.GetProvider().Audit(version, pageStart, options, done)
			return nil
		})
		if err != nil {
			return err
		}
		var failed []*announce.AuditedID
		for _, id := range page.IDs {
			if *counts[id.State]++; id.State != announce.Held {
				failed = append(failed, id)
			}
		}
		if start, err = page.Next, onPage(*audit, failed); err != nil || start == 0 {
			return err
		}
	}
}
