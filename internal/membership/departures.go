package membership

import (
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxDepartureCount bounds a departureList. Only a stop during an outage adds to it.
	maxDepartureCount = keyspace.ReplicaCount
	// leaveCounterOffset is from the last accepted counter to that of a Leave. The first renewal after
	// a restart exceeds it, and its grant lets the server store records.
	leaveCounterOffset = 2
	// departuresExtension is the number of durableState.departures.
	departuresExtension = 12
)

// Departure is a stopped server. This store has every write in Keys that it has
// acknowledged under a view that began by LastEpoch.
type Departure struct {
	wire.PossibleHolder
	// Incarnation and Counter are as in wire.Departure. Counter is 0 once LastEpoch is final.
	Incarnation uint64
	Counter     wire.DiskCounter
}

// departureList is immutable once shared.
type departureList []Departure

// Code implements codec.Value.
func (l *departureList) Code(c *codec.Codec) {
	codec.SliceFunc(c, (*[]Departure)(l), maxDepartureCount, func(d *Departure) {
		d.Endpoint.Code(c)
		d.Keys.Code(c)
		codec.Uint(c, &d.LastEpoch)
		codec.Uint(c, &d.Incarnation)
		d.Counter.Code(c)
	})
}

// NewDepartureNotice returns the notice of this server's stop for a survivor in generation.
func (m *Member) NewDepartureNotice(generation uint64) *wire.Departure {
	return &wire.Departure{Generation: generation, Incarnation: m.state.incarnation, Counter: m.acceptedCounter}
}

// GetDepartures returns the stopped servers whose records this store has. The caller must not change the result.
func (m *Member) GetDepartures() []Departure {
	if m.state.departures == nil {
		return nil
	}
	return *m.state.departures
}

// setDepartures keeps those of departures that have keys, and whose writes may be unexpired.
func (m *Member) setDepartures(departures departureList) {
	departures = slices.DeleteFunc(departures, func(d Departure) bool { return d.Keys.IsEmpty() || d.Counter == 0 && d.LastEpoch <= m.horizon })
	if m.state.departures = nil; len(departures) > 0 {
		m.state.departures = new(departures[max(len(departures)-maxDepartureCount, 0):])
	}
}

// PutDeparture replaces the departure of the same server, or else the oldest of a full list.
func (m *Member) PutDeparture(added Departure) {
	others := slices.DeleteFunc(slices.Clone(m.GetDepartures()), func(d Departure) bool { return d.Endpoint.ID == added.Endpoint.ID })
	m.setDepartures(append(others, added))
}

// removeDepartedKeys must precede the save that allows a deletion of keys.
func (m *Member) removeDepartedKeys(keys keyspace.Set) {
	departures := slices.Clone(m.GetDepartures())
	for i := range departures {
		departures[i].Keys = departures[i].Keys.Subtract(keys)
	}
	m.setDepartures(departures)
}

// AdvanceDeparture applies history, which answers a request for the position of id in epoch. It
// reports whether the departure now covers that view, so that the next one can be checked.
func (m *Member) AdvanceDeparture(id identity.PeerID, epoch view.Epoch, history *wire.History) (hasAdvanced bool) {
	index := slices.IndexFunc(m.GetDepartures(), func(d Departure) bool { return d.Endpoint.ID == id && d.Counter != 0 })
	if index < 0 {
		return false
	}
	d, listed := m.GetDepartures()[index], history.View.FindMember(id)
	switch {
	case epoch != m.GetNextEpoch(d): // a later notice has replaced the one that was checked
		return false
	case listed == nil || listed.Incarnation != d.Incarnation:
		d.Counter = 0
	case history.Counter == nil: // an honest coordinator sends that of a listed server
		return false
	case *history.Counter == 0 || *history.Counter > d.Counter+leaveCounterOffset: // the server may have restarted
		d.Counter = 0
	case history.LastEpoch >= history.CurrentEpoch: // it could still restart under that view
		return false
	default:
		d.LastEpoch = history.LastEpoch
	}
	m.PutDeparture(d)
	return d.Counter != 0
}

// GetNextEpoch returns the first epoch with unexpired writes that d does not cover.
func (m *Member) GetNextEpoch(d Departure) view.Epoch { return max(d.LastEpoch, m.horizon) + 1 }

// SaveState runs done once the state is durable, or its save has failed. The next renewal reports the error.
func (m *Member) SaveState(done func()) { m.saver.Save(func(error) { done() }) }
