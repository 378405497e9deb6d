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
	// maxDepartureCount bounds a departureList. Only a stop during an outage or a split adds to it.
	maxDepartureCount = 4 * keyspace.ReplicaCount
	// leaveCounterOffset is from the last accepted counter to that of a Leave. The first renewal after
	// a restart exceeds it, and its grant lets the server store records.
	leaveCounterOffset = 2
	// departuresExtension is the number of durableState.departures.
	departuresExtension = 12
)

// Departure is a stopped server. This store has every write in Keys that it has
// acknowledged under a view that began by LastEpoch, and all records that it had at its stop.
type Departure struct {
	wire.PossibleHolder
	// Incarnation and Counter are as in wire.Departure. Counter is 0 once LastEpoch is final.
	Incarnation uint64
	Counter     wire.DiskCounter
	// EmptyKeys is those of Keys in which it had no record. It is not saved, so after a restart a handoff removes them too.
	EmptyKeys keyspace.Set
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

// FindDeparture returns the departure of id, or the zero value.
func (m *Member) FindDeparture(id identity.PeerID) Departure {
	if index := slices.IndexFunc(m.GetDepartures(), func(d Departure) bool { return d.Endpoint.ID == id }); index >= 0 {
		return m.GetDepartures()[index]
	}
	return Departure{}
}

func (d Departure) isSameStop(other Departure) bool {
	return d.Counter != 0 && d.Counter == other.Counter && d.Incarnation == other.Incarnation
}

// IsCurrentIn reports whether the server has not restarted as a member through v, which is of its region or nil.
func (d Departure) IsCurrentIn(v *view.View) bool {
	return d.Counter != 0 && v != nil && d.LastEpoch >= v.Epoch && v.FindMember(d.Endpoint.ID) == nil
}

// InheritDeparture takes the departure of a server from which this one has pulled inherited.Keys.
func (m *Member) InheritDeparture(inherited Departure) {
	if known := m.FindDeparture(inherited.Endpoint.ID); known.isSameStop(inherited) || inherited.LastEpoch > known.LastEpoch {
		m.PutDeparture(inherited)
	}
}

// extendDepartures advances the departures that are current in old to epoch, if v shows their
// servers as suspects. v is old or its direct successor. That needs no call to a coordinator.
func (m *Member) extendDepartures(old, v *view.View, epoch view.Epoch) {
	departures := slices.Clone(m.GetDepartures())
	for i, d := range departures {
		if old.Prefix.Contains(d.Endpoint.ID.Position()) && d.IsCurrentIn(old) && slices.Contains(v.Suspects, d.Endpoint.ID) {
			departures[i].LastEpoch = max(d.LastEpoch, epoch)
		}
	}
	m.setDepartures(departures)
}

// PutDeparture adds to the departure of the same stop. It replaces any other of that server, or else the oldest of a full list.
func (m *Member) PutDeparture(added Departure) {
	if known := m.FindDeparture(added.Endpoint.ID); known.isSameStop(added) {
		added.Keys, added.LastEpoch = added.Keys.Union(known.Keys), max(added.LastEpoch, known.LastEpoch)
		added.EmptyKeys = added.EmptyKeys.Union(known.EmptyKeys)
	}
	others := slices.DeleteFunc(slices.Clone(m.GetDepartures()), func(d Departure) bool { return d.Endpoint.ID == added.Endpoint.ID })
	m.setDepartures(append(others, added))
	m.updateHolds()
}

// removeDepartedKeys must precede the save that allows a deletion of keys.
func (m *Member) removeDepartedKeys(keys keyspace.Set) {
	departures := slices.Clone(m.GetDepartures())
	for i := range departures {
		departures[i].Keys = departures[i].Keys.Subtract(keys).Union(departures[i].EmptyKeys)
	}
	m.setDepartures(departures)
}

// AdvanceDeparture applies history, which answers a request for the position of id in epoch. It
// reports whether the departure now covers that view, and there is a next one to check.
func (m *Member) AdvanceDeparture(id identity.PeerID, epoch view.Epoch, history *wire.History) (hasAdvanced bool) {
	d, listed := m.FindDeparture(id), history.View.FindMember(id)
	switch {
	case d.Counter == 0 || epoch != m.GetNextEpoch(d): // a later notice has replaced the one that was checked
		return false
	case slices.Contains(history.View.Suspects, id) && history.View.Epoch <= d.LastEpoch+1: // no view was skipped for the horizon
		d.LastEpoch = history.LastEpoch
	case listed == nil || listed.Incarnation != d.Incarnation:
		d.Counter = 0
	case history.Counter == nil: // from a coordinator of an earlier release
		return false
	case *history.Counter == 0 || *history.Counter > d.Counter+leaveCounterOffset: // the server may have restarted
		d.Counter = 0
	case history.LastEpoch >= history.CurrentEpoch: // it could still restart under that view
		return false
	default:
		d.LastEpoch = history.LastEpoch
	}
	m.PutDeparture(d)
	return d.Counter != 0 && history.LastEpoch < history.CurrentEpoch
}

// GetNextEpoch returns the first epoch with unexpired writes that d does not cover.
func (m *Member) GetNextEpoch(d Departure) view.Epoch { return max(d.LastEpoch, m.horizon) + 1 }

// SaveState runs done once the state is durable, or its save has failed. The next renewal reports the error.
func (m *Member) SaveState(done func()) { m.saver.Save(func(error) { done() }) }
