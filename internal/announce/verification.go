package announce

import (
	"math"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// verificationLap is the first lap of a rotation after its keyspace becomes required. Until it ends, holders
// may lack any earlier id: a best-effort write can be interrupted or fail late, and its holders can leave.
// The lap confirms each id, or adds it to the backlog or a deferral. It does not change the schedule.
type verificationLap struct {
	// remainingCount is the buckets that pages must still pass while the keyspace is required.
	remainingCount int
	// lastSerial is at least every serial that was added while the keyspace was not required.
	lastSerial uint64
}

func newVerificationLap() *verificationLap {
	return &verificationLap{remainingCount: bucketCount + 1, lastSerial: math.MaxUint64}
}

func (l *verificationLap) Code(c *codec.Codec) {
	codec.Uint(c, &l.remainingCount)
	codec.Uint(c, &l.lastSerial)
}

// verificationLaps has a lap for each keyspace for which needsVerification holds.
type verificationLaps [keyspace.MaxVersion + 1]*verificationLap

func (l *verificationLaps) Code(c *codec.Codec) {
	for version := range l {
		codec.Optional(c, &l[version])
	}
}

// copyVerificationLaps returns the laps to save, or nil if there are none.
func (p *Provider) copyVerificationLaps() *verificationLaps {
	var laps verificationLaps
	for version, r := range p.rotations {
		if r != nil && r.needsVerification() {
			laps[version] = new(*r.verification)
		}
	}
	if laps == (verificationLaps{}) {
		return nil
	}
	return &laps
}

// advance counts a page that moved the cursor from the offset cursor past last, with wraparound.
func (l *verificationLap) advance(cursor, last uint64, isSkipped bool) {
	passed := schedule{cursor: cursor, resendCount: l.remainingCount}
	if cursor<<bucketBitCount == 0 { // a lap from the start of a bucket passes none twice
		passed.resendCount = min(passed.resendCount, bucketCount)
	}
	if passed.advance(last, 0); isSkipped && l.remainingCount > 0 {
		l.remainingCount = bucketCount + 1
	} else {
		l.remainingCount = passed.resendCount
	}
}

// updateVerification follows a new policy. It replaces the lap of a keyspace that is
// not required, so that running pages and sweeps do not count towards the next one.
func (r *rotation) updateVerification() {
	switch p := r.provider; {
	case r.version != keyspace.BaseVersion && !p.isRequired(r.version):
		r.verification = newVerificationLap()
	case r.needsVerification():
		r.verification.lastSerial = min(r.verification.lastSerial, p.lastSerial)
	default:
		r.verification.remainingCount = 0
	}
}

// needsVerification reports whether the keyspace is required, and may have been best effort within the
// last horizon. The lap is saved only then, so a state without one starts a new lap.
func (r *rotation) needsVerification() bool {
	policy := r.provider.Router.Directory.GetPolicy()
	return r.version != keyspace.BaseVersion && (policy.Required &^ policy.Complete).Contains(r.version)
}

// getActiveVerification returns the lap for which a page or sweep counts if it starts now, or nil.
func (p *Provider) getActiveVerification(version keyspace.Version) *verificationLap {
	if r := p.rotations[version]; r != nil && p.isRequired(version) {
		return r.verification
	}
	return nil
}

// getUnfilledCount returns the buckets in which holders may lack ids that are neither pending nor deferred.
func (r *rotation) getUnfilledCount() int { return max(r.resendCount, r.verification.remainingCount) }

// mayLackSerial reports whether an id with serial, or a higher one, may be stored only in another keyspace.
func (r *rotation) mayLackSerial(serial uint64) bool {
	return r.resendCount > 0 || r.verification.remainingCount > 0 && serial <= r.verification.lastSerial
}
