package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// MaxMissingSourceCount keeps a ReportMissingSources within maxFixedRequestSize.
const MaxMissingSourceCount = 96

// ReportMissingSources tells the leader which removed servers keep the caller from proving absence.
type ReportMissingSources struct {
	Keyspace keyspace.Version
	Servers  []identity.PeerID
	// NeedsRangeWaiver means that replaced disks or a rebuild do so, which no waiver of servers ends.
	NeedsRangeWaiver bool
}

// Code implements codec.Value.
func (m *ReportMissingSources) Code(c *codec.Codec) {
	m.Keyspace.Code(c)
	codec.Slice(c, &m.Servers, MaxMissingSourceCount)
	c.Flags(&m.NeedsRangeWaiver)
}

// WaivedSources answers ReportMissingSources with those of its servers whose records an operator has given up.
type WaivedSources struct{ Servers []identity.PeerID }

// Code implements codec.Value.
func (m *WaivedSources) Code(c *codec.Codec) { codec.Slice(c, &m.Servers, MaxMissingSourceCount) }
