package announce

import (
	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// The present policy does not say where a provider's records are: it may have changed, and so may the software.
// Invariant: before a write sends anything, the saved sentCopies covers its serials and leases in its keyspace.

// copyBounds is the serials up to lastSerial, until expiry, which is in Unix milliseconds.
type copyBounds struct {
	lastSerial uint64
	expiry     int64
}

func (b *copyBounds) Code(c *codec.Codec) {
	codec.Uint(c, &b.lastSerial)
	codec.Uint(c, &b.expiry)
}

func (b *copyBounds) extend(other copyBounds) {
	b.lastSerial, b.expiry = max(b.lastSerial, other.lastSerial), max(b.expiry, other.expiry)
}

// sentCopies says which records the servers of each keyspace may hold.
type sentCopies struct {
	bounds [keyspace.MaxVersion + 1]copyBounds
	// policySequence is the latest policy for whose conversions by holders bounds accounts.
	policySequence uint64
	// unknown is the claims that a run may have sent of which the catalog has no account: it was lost, or restored, or of an earlier release.
	unknown copyBounds
}

func (s *sentCopies) Code(c *codec.Codec) {
	for version := keyspace.BaseVersion; version <= keyspace.MaxVersion; version++ {
		s.bounds[version].Code(c)
	}
	codec.Uint(c, &s.policySequence)
	s.unknown.Code(c)
}

// resumeSentCopies takes the state of the last run. Without sentCopies, its schedules show which keyspaces it wrote.
func (p *Provider) resumeSentCopies(saved *savedState) {
	p.earlierRunExpiry = max(p.highestExpiry, p.Router.Network.GetMaxExpiry(p.getNow()).UnixMilli())
	if saved.sentCopies != nil {
		p.sentCopies = *saved.sentCopies
		return
	}
	p.markEarlierRunsUnknown()
	if saved.baseCopies != nil {
		p.sentCopies.bounds[keyspace.BaseVersion] = *saved.baseCopies
	}
	for version, s := range saved.schedules {
		if s != nil {
			p.sentCopies.bounds[version].extend(p.sentCopies.unknown)
		}
	}
}

func (p *Provider) markEarlierRunsUnknown() {
	p.sentCopies.unknown = copyBounds{p.startSerial - 1, p.earlierRunExpiry}
}

// hasUnsavedConversions reports whether holders may have converted records into version that sentCopies does not cover.
// They do so while it is required, which a provider that was offline for that time learns only from a later policy.
func (p *Provider) hasUnsavedConversions(version keyspace.Version) bool {
	policy := p.Router.Directory.GetPolicy()
	return version != keyspace.BaseVersion && policy.Populated.Contains(version) && policy.Sequence > p.sentCopies.policySequence
}

// selectSendingKeyspaces returns those in which a save marks all serials and leases as sent, so that their writes need no further commit.
// An unchecked policy may be stale, and a mark in the base keyspace makes a withdrawal reveal its region there.
func (p *Provider) selectSendingKeyspaces() (versions keyspace.Versions) {
	for version := keyspace.BaseVersion; version <= keyspace.MaxVersion; version++ {
		isSending := p.isRequired(version) || p.isWritten(version) && p.reachedKeyspaces.Contains(version) || p.hasUnsavedConversions(version)
		if isSending && (version != keyspace.BaseVersion || p.Router.Policy.IsChecked()) {
			versions |= keyspace.NewVersions(version)
		}
	}
	return versions
}

// newSentCopies returns the sentCopies of a save that follows the edit's additions and signatures so far.
func (e *edit) newSentCopies() *sentCopies {
	copies := e.sentCopies
	for _, version := range e.sendingKeyspaces.List() {
		copies.bounds[version].extend(copyBounds{e.serial - 1, e.highestExpiry})
	}
	return &copies
}

// commitSentCopies follows e, which has succeeded. An addition saves more serials than it may use, and those stay unmarked.
func (p *Provider) commitSentCopies(e *edit) {
	if saved := e.state.sentCopies; saved != nil {
		for version, bounds := range saved.bounds {
			p.sentCopies.bounds[version].extend(copyBounds{min(bounds.lastSerial, p.lastSerial), bounds.expiry})
		}
		p.sentCopies.policySequence = saved.policySequence
	}
}

// newSendRecorder returns writer.Write.BeforeSend for a write of b in version.
func (p *Provider) newSendRecorder(version keyspace.Version, b batch) func(hasEntries bool, done func(error)) {
	var written copyBounds
	_, written.expiry = getExpiryRange(b.leases)
	for _, item := range b.items {
		written.lastSerial = max(written.lastSerial, min(item.Serial, p.lastSerial))
	}
	return func(hasEntries bool, done func(error)) {
		p.reachedKeyspaces |= keyspace.NewVersions(version)
		needed := p.sentCopies.bounds[version]
		if needed.expiry = max(needed.expiry, written.expiry); hasEntries {
			needed.extend(written)
		}
		if needed == p.sentCopies.bounds[version] {
			done(nil)
			return
		}
		p.editCatalogFirst(func(e *edit) error {
			e.sentCopies.bounds[version].extend(needed)
			return p.Catalog.SaveState(e.encodeState())
		}, func(err error) {
			if err != nil {
				p.reportCatalogError("cannot save which records are sent", err)
			}
			done(err)
		})
	}
}

// hasPassed reports whether expiry has passed by the local clock and by the servers', so that a clock that jumps ahead ends nothing.
func (p *Provider) hasPassed(expiry int64) bool {
	networkTime, _ := p.Router.GetNetworkTime()
	return min(p.getNow().UnixMilli(), networkTime.UnixMilli()) > expiry
}

// mayHaveCopies reports whether the catalog's claim with serial may be in version, or will be by the policy.
func (p *Provider) mayHaveCopies(version keyspace.Version, serial uint64) bool {
	bounds := p.sentCopies.bounds[version]
	return p.isRequired(version) || serial <= bounds.lastSerial && !p.hasPassed(bounds.expiry) || p.hasUnsavedConversions(version)
}

// mayHaveEarlierClaims reports whether the catalog may have sent version claims for any id, whatever its present serial.
// It omits the base keyspace, to which a search would reveal the regions of ids that were never written there.
func (p *Provider) mayHaveEarlierClaims(version keyspace.Version) bool {
	return version != keyspace.BaseVersion && !p.hasPassed(p.sentCopies.bounds[version].expiry)
}

// mayHaveLostClaims is mayHaveEarlierClaims for runs of which the catalog has no account. Any start may follow one, since
// nothing shows the restore of a block device.
func (p *Provider) mayHaveLostClaims(version keyspace.Version) bool {
	// A downgrade goes back by one version.
	return version != keyspace.BaseVersion && version <= max(p.getVersion(), keyspace.BaseVersion+1) &&
		!p.emptyKeyspaces.Contains(version) && !p.hasPassed(max(p.earlierRunExpiry, p.sentCopies.unknown.expiry))
}

// mayHaveUnknownBaseCopies reports whether another run may have sent the claim with serial to the base keyspace.
func (p *Provider) mayHaveUnknownBaseCopies(serial uint64, isOfCatalog bool) bool {
	unknown := p.sentCopies.unknown
	if p.hasPassed(unknown.expiry) || unknown.lastSerial < serial && serial <= p.lastSerial {
		return false
	}
	// A withdrawal reveals its region to the base keyspace, so it needs some reason to go there.
	servesOldReaders := p.Router.Directory.GetPolicy().MinReadVersion == keyspace.BaseVersion
	return serial <= p.sentCopies.bounds[keyspace.BaseVersion].lastSerial || !isOfCatalog && servesOldReaders
}

// isLeaseDelivered reports whether a write of only leases in version has ended for one record. A keyspace
// that is not required may be too small for a write quorum, and then all its servers must have them.
func (p *Provider) isLeaseDelivered(version keyspace.Version, placed writer.Placement) bool {
	return !placed.NeedsRetry() || placed.HasReachedAll && !p.isRequired(version)
}
