package wire

import (
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/sketch"
	"github.com/wayfern/wayfern/internal/view"
)

const (
	// MaxFilterProbeCount is the highest number of probes in a PullFilter.
	MaxFilterProbeCount = 1024
	// MaxFilterLabelCount allows for the keys whose records have ended within the retention: two for each live one.
	MaxFilterLabelCount = 3 * MaxGroupCount
	// bloomFilterExtension is the number of PullFilter.AcceptsBloomFilters, and of the filters in its reply.
	bloomFilterExtension = 2
)

// PullFilter asks a server for the entries of its key filter that differ from the caller's.
// It fences the server at the view of its Context.
type PullFilter struct {
	Context Context
	// Credential is as in Reconcile.
	Credential *view.View
	// Keys, Cutoff and Salt are as in keyfilter.Selection.
	Keys   keyspace.Set
	Cutoff int64
	Salt   uint64
	// Probes is disjoint and in ascending order.
	Probes []keyfilter.Probe
	// MaxEntryCount limits the reply.
	MaxEntryCount int
	// AcceptsBloomFilters asks for keyfilter.OpenProbe.BloomFilter. Earlier releases ignore it.
	AcceptsBloomFilters bool
}

// Code implements codec.Value.
func (m *PullFilter) Code(c *codec.Codec) {
	m.Context.Code(c)
	codec.Optional(c, &m.Credential)
	m.Keys.Code(c)
	codec.Uint(c, &m.Cutoff)
	codec.Uint(c, &m.Salt)
	codec.Slice(c, &m.Probes, MaxFilterProbeCount)
	codec.Uint(c, &m.MaxEntryCount)
	var flag *Empty
	if m.AcceptsBloomFilters {
		flag = &Empty{}
	}
	if codec.Extension(c, bloomFilterExtension, &flag); c.IsDecoding() {
		m.AcceptsBloomFilters = flag != nil
	}
}

// bloomFilters has an element for each open probe.
type bloomFilters []sketch.BloomFilter

func (f *bloomFilters) Code(c *codec.Codec) {
	codec.Slice(c, (*[]sketch.BloomFilter)(f), MaxFilterProbeCount)
}

// PullFilterReply answers a PullFilter.
type PullFilterReply struct {
	Context Context
	// Source has the filter's coverage from before the comparison. It is nil
	// if the server's disk is not accepted, or the server is not fenced.
	Source *Source
	// FullUntil is that of the filter after the comparison.
	FullUntil  int64
	Difference keyfilter.Difference
	Pause      Pause
}

// Code implements codec.Value.
func (m *PullFilterReply) Code(c *codec.Codec) {
	m.Context.Code(c)
	codec.Optional(c, &m.Source)
	codec.Uint(c, &m.FullUntil)
	m.Difference.Entries.Code(c)
	codec.Slice(c, &m.Difference.Open, MaxFilterProbeCount)
	codec.Uint(c, &m.Difference.Last)
	m.Pause.Code(c)
	var filters *bloomFilters
	open := m.Difference.Open
	if slices.ContainsFunc(open, func(probe keyfilter.OpenProbe) bool { return len(probe.BloomFilter) > 0 }) {
		filters = &bloomFilters{}
		for _, probe := range open {
			*filters = append(*filters, probe.BloomFilter)
		}
	}
	switch codec.Extension(c, bloomFilterExtension, &filters); {
	case !c.IsDecoding() || filters == nil:
	case len(*filters) != len(open):
		c.Fail("the reply has %d Bloom filters for %d open probes", len(*filters), len(open))
	default:
		for i := range open {
			open[i].BloomFilter = (*filters)[i]
		}
	}
}

// FilterAnswer is what a server's key filter says about the keys of a read.
type FilterAnswer struct {
	// Leased is the keys of which the server is a replica with a lease, under the view in the reply's Context.
	Leased keyspace.Set
	// Coverage is the epochs whose intents the filter accounts for. It has the
	// first epoch of that view only if it has all later ones that the server knows.
	Coverage coverage.Map
	// Labels has one for each entry under the prefix of the query.
	Labels []keyfilter.Label
	// IsTruncated means that Labels is incomplete, so that every key counts as present.
	IsTruncated bool
}

// Code implements codec.Value.
func (m *FilterAnswer) Code(c *codec.Codec) {
	m.Leased.Code(c)
	m.Coverage.Code(c)
	codec.Slice(c, &m.Labels, MaxFilterLabelCount)
	c.Flags(&m.IsTruncated)
}
