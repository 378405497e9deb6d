package wire

import (
	"encoding/binary"
)

// Class selects the queue of a request on a server. Each has a guaranteed share.
type Class uint8

// The classes of requests.
const (
	// ClassRead is lookups, probes and heartbeats.
	ClassRead Class = iota
	// ClassWrite is new records and their renewal.
	ClassWrite
	// ClassReconcile is repair, catch-up and handoff.
	ClassReconcile
	// ClassMembership is the requests that change a lease or the roster.
	ClassMembership
	// ClassConsensus is the traffic between coordinators.
	ClassConsensus
	// ClassRelay is sealed requests, and the tests of links.
	ClassRelay
)

// GetClass depends only on the type of request, which may be a nil pointer.
func GetClass(request Message) Class {
	switch request.(type) {
	case *Store, *Extend, *Convert, *Reserve, *Intent:
		return ClassWrite
	case *Reconcile, *PullFilter, *Scan, *Presence, *Audit, *Spread, *GetOldPeers, *GetHistory:
		return ClassReconcile
	case *Renew, *Leave, *Execute:
		return ClassMembership
	case *Consensus:
		return ClassConsensus
	case *Relay, *Relayed, *Ping, *DialBack:
		return ClassRelay
	}
	return ClassRead
}

// IsReplayable reports whether an authenticated request may run in a first
// flight, which saves a round trip. Its handler must not trust the caller's
// address, and a second run at any later time must be harmless.
func IsReplayable(request Message) bool {
	_, isRelayed := request.(*Relayed)
	return isRelayed || GetClass(request) == ClassWrite
}

// PeekType returns a nil pointer of the type of an encoded message, or nil if
// the type is unknown. It lets a server refuse a request without decoding it.
func PeekType(data []byte) Message {
	if len(data) == 0 || data[0] != FormatVersion {
		return nil
	}
	if number, length := binary.Uvarint(data[1:]); length > 0 && number < uint64(len(messageTypes)) {
		return messageTypes[number]
	}
	return nil
}
