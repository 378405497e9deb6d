// Package history defines the record of one lab run: what clients asked and
// were told, and what was done to the network meanwhile. The simulator and
// real runs emit the same events, and package checker judges them.
//
// # File format
//
// A history file is JSON lines, compressed with gzip when its name ends in
// ".gz". Each line is one [Event]: a time "t" and exactly one payload. The
// first line is a [Header]. Zero values are omitted.
//
//	{"t":0,"header":{"format_version":1,"record_lifetime":600000000000}}
//	{"t":1500000000,"withdrawal":{"provider":7,"contents":[3,4]}}
//
// # Time
//
// Every instant is a [Time]: nanoseconds since one origin that all machines
// of a run share. Instants come from the recorder's clock (virtual time in the
// simulator), never from a peer's skewed clock. The exception is an expiry,
// which is the signed wall-clock value minus the origin, with no correction.
//
// # Identifiers
//
// The runner numbers peers and content ids, identically on all machines. A
// peer keeps its number across restarts and gets a new one with a new peer id.
//
// # Obligations of the runner
//
// Each payload type says when it must be emitted. One rule covers them all:
// an event that permits something (an announce start, a signed lease, an
// issued policy, a fault start) is timed before it takes effect, and an event
// that obliges the network (an announce end, a confirmed lease, an installed
// policy, a fault end) is timed after. Events with equal times keep the order
// in which they were recorded.
package history
