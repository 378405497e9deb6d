package lookup

import (
	"cmp"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
)

// Outcome is how a lookup ended.
type Outcome string

// The four outcomes.
const (
	// Found means that at least one record verified.
	Found Outcome = "found"
	// NotFound means that a quorum proved that no record is stored.
	NotFound Outcome = "not_found"
	// Unavailable means that neither could be shown before the timeout.
	Unavailable Outcome = "unavailable"
	// VersionRefused means that a signed policy no longer serves this software.
	VersionRefused Outcome = "version_refused"
)

// Provider is a peer with a verified, unexpired record.
type Provider struct {
	ID identity.PeerID
	// Addresses holds the binary multiaddrs of its newest lease, as it signed them.
	Addresses [][]byte
	Expiry    time.Time
}

// Options controls one lookup.
type Options struct {
	// Timeout is DefaultTimeout if zero.
	Timeout time.Duration
	// Limit ends the lookup at this many providers. It is DefaultLimit if zero.
	Limit int
	// OnProvider, if not nil, gets each provider as soon as it is verified. It
	// runs as a callback of the host and must not block. Result may have newer addresses.
	OnProvider func(Provider)
	// IsTraced fills Result.Trace.
	IsTraced bool
	// hadLongTimeout means that Timeout exceeded DefaultTimeout before ShortenTimeout.
	hadLongTimeout bool
}

// ShortenTimeout subtracts a wait that preceded the lookup, and must be below the timeout.
// The original timeout still decides whether overload may refuse the lookup.
func (o *Options) ShortenTimeout(waitTime time.Duration) {
	o.hadLongTimeout = o.isTimeoutLong()
	o.Timeout = cmp.Or(o.Timeout, DefaultTimeout) - waitTime
}

func (o *Options) isTimeoutLong() bool { return o.hadLongTimeout || o.Timeout > DefaultTimeout }

// The defaults of Options.
const (
	DefaultTimeout = 10 * time.Second
	DefaultLimit   = 100
)

// Result is the end of a lookup.
type Result struct {
	Outcome   Outcome
	Providers []Provider
	// IsPartial marks a Found that ended at its limit or without an absence quorum. It may
	// lack stored providers, or their newest addresses.
	IsPartial bool
	// Reason explains Unavailable and VersionRefused to a user.
	Reason string
	// IsRefusedLocally marks an Unavailable that the reader's own limiter never admitted.
	// No server was asked.
	IsRefusedLocally bool
	// RequestCount is the number of requests sent.
	RequestCount int
	// HopCount is the length of the referral chain to the holder of the first
	// provider, or without one the longest chain to an authoritative answer. A
	// server from the routing table or from a cached view is 1 hop away. It is 0 for
	// the cached providers of a hot key.
	HopCount int
	// Trace is nil unless Options.IsTraced.
	Trace *Trace
}
