package wire

import (
	"sync/atomic"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/view"
)

const (
	// MaxIntentCount keeps an Intent, with a view, in datagrams.
	MaxIntentCount = 8192
	// MaxAnonymousIntentCount bounds what a caller without a validated address can write.
	MaxAnonymousIntentCount = 16
	// IntentKeysPerRecord is how many filter entries a server syncs in the time that it stores one record.
	IntentKeysPerRecord = 8
	// MaxIntentKeySize bounds the encoding of one fingerprint.
	MaxIntentKeySize = 7
)

// Intent asks a replica to keep filter entries for some keys.
type Intent struct {
	Context Context
	// Credential is as in Store. Only a confirmed Intent needs a member as its caller.
	Credential *view.View
	// Expiry is in Unix milliseconds.
	Expiry int64
	// IsConfirmed means that a quorum has acknowledged this Intent, so Expiry is the keys' deadline.
	IsConfirmed bool
	// IsAnonymous lets the request travel in the first packet, while the session for its Store is set up.
	IsAnonymous bool
	// NeedsGrant stands for a Reserve of one record for each fingerprint, which would wait for nobody.
	NeedsGrant bool
	// Fingerprints has the shortest encoding in ascending order.
	Fingerprints []keyfilter.Fingerprint
	// Admission, if not nil, is that of the Stores that follow. The reply then also grants a short wait in the server.
	Admission *Admission
	// Purpose is not encoded.
	Purpose Purpose
	// ResentSize is as in Store.
	ResentSize *atomic.Int64
}

// Code implements codec.Value. Each fingerprint is relative to the previous one.
func (m *Intent) Code(c *codec.Codec) {
	m.Context.Code(c)
	codec.Optional(c, &m.Credential)
	codec.Uint(c, &m.Expiry)
	c.Flags(&m.IsConfirmed, &m.IsAnonymous, &m.NeedsGrant)
	var previous keyfilter.Fingerprint
	codec.SliceFunc(c, &m.Fingerprints, MaxIntentCount, func(fingerprint *keyfilter.Fingerprint) {
		distance := (*fingerprint - previous) & keyfilter.MaxFingerprint
		if codec.Uint(c, &distance); distance > keyfilter.MaxFingerprint {
			c.Fail("the distance %#x between fingerprints exceeds %#x", distance, keyfilter.MaxFingerprint)
		}
		if previous = (previous + distance) & keyfilter.MaxFingerprint; c.IsDecoding() {
			*fingerprint = previous
		}
	})
	codec.Extension(c, admissionExtension, &m.Admission)
}

// IntentReply answers an Intent. An acknowledgement means that all its entries are durable.
type IntentReply struct {
	Context Context
	Receipt Receipt
	// HasDeadline means that one of the keys has a future deadline here, so the server would take its claim without a quorum.
	HasDeadline bool
	// IsGranted means that the caller may send its records without a Reserve.
	IsGranted bool
}

// Code implements codec.Value.
func (m *IntentReply) Code(c *codec.Codec) {
	m.Context.Code(c)
	m.Receipt.Code(c)
	c.Flags(&m.HasDeadline, &m.IsGranted)
}
