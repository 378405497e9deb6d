package roster

import (
	"math"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
)

// unbounded limits a decoded list only by the length of the input.
const unbounded = math.MaxInt32

// Entry is the leader's decisions for one epoch. They apply atomically.
type Entry struct {
	// Base is the epoch of the state that the leader decided on.
	Base  view.Epoch
	Epoch view.Epoch
	// Changes has one element for each keyspace that changes.
	Changes []Changes
	// Command is verified by the leader, and nil in most epochs.
	Command *policy.Command
	// GovernorState replaces the previous one if HasGovernorState is set.
	HasGovernorState bool
	GovernorState    []byte
	// Policy is the next policy, or nil.
	Policy *policy.Policy
	// Reconfiguration is nil in most epochs.
	Reconfiguration *Reconfiguration
	// reports is set, even if empty, in each entry with a join. Old logs have entries without it.
	reports *entryReports
	// renewedHolds apply before Changes, so a join or a declaration overrides them. It is nil if there are none.
	renewedHolds *holdRenewals
	// certificates is nil in most epochs.
	certificates *certificateList
	// legacyDeadline is known in one entry.
	legacyDeadline record.LegacyDeadline
}

// Code implements codec.Value.
func (e *Entry) Code(c *codec.Codec) {
	c.FormatVersion("roster entry", 1)
	codec.Uint(c, &e.Base)
	codec.Uint(c, &e.Epoch)
	codec.Slice(c, &e.Changes, int(keyspace.MaxVersion))
	codec.Optional(c, &e.Command)
	c.Flags(&e.HasGovernorState)
	codec.Bytes(c, &e.GovernorState, unbounded)
	codec.Optional(c, &e.Policy)
	codec.Extension(c, reportsExtension, &e.reports)
	codec.Extension(c, configurationExtension, &e.Reconfiguration)
	codec.Extension(c, holdRenewalsExtension, &e.renewedHolds)
	codec.Extension(c, admissionsExtension, &e.certificates)
	e.legacyDeadline.CodeExtension(c, legacyDeadlineExtension)
}

// Changes is the decisions for one keyspace. They apply in the order of the fields.
type Changes struct {
	Keyspace keyspace.Version
	// Counters is in ascending order of Number.
	Counters []CounterIncrement
	// Departures are removed and never become suspects.
	Departures []identity.PeerID
	// Expiries are removed, and may become suspects within the expiry window.
	Expiries []identity.PeerID
	// Suspects are expiries of this epoch or of the expiry window.
	Suspects []identity.PeerID
	Joins    []Join
}

// IsEmpty reports whether there is no decision.
func (changes *Changes) IsEmpty() bool {
	return len(changes.Counters)+len(changes.Departures)+len(changes.Expiries)+len(changes.Suspects)+len(changes.Joins) == 0
}

// Code implements codec.Value. A counter takes about two bytes, because it is
// coded as the differences of its server's number and of its value.
func (changes *Changes) Code(c *codec.Codec) {
	changes.Keyspace.Code(c)
	var previousNumber uint64
	codec.SliceFunc(c, &changes.Counters, unbounded, func(counter *CounterIncrement) {
		difference := counter.Number - previousNumber
		codec.Uint(c, &difference)
		codec.Uint(c, &counter.Increment)
		if previousNumber += difference; c.IsDecoding() {
			counter.Number = previousNumber
		}
	})
	codec.Slice(c, &changes.Departures, unbounded)
	codec.Slice(c, &changes.Expiries, unbounded)
	codec.Slice(c, &changes.Suspects, unbounded)
	codec.Slice(c, &changes.Joins, unbounded)
}

// CounterIncrement raises the disk counter of a member's listed incarnation.
type CounterIncrement struct {
	// Number is the result of Server.GetNumber.
	Number    uint64
	Increment uint64
}

// Join lists a server, or replaces its listing.
type Join struct {
	Endpoint    identity.Endpoint
	Incarnation uint64
	Counter     uint64
}

// Code implements codec.Value.
func (join *Join) Code(c *codec.Codec) {
	join.Endpoint.Code(c)
	codec.Uint(c, &join.Incarnation)
	codec.Uint(c, &join.Counter)
}
