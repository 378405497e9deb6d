package announce

import (
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
)

// DefaultTimeout bounds the attempts to confirm one batch of an announce.
const DefaultTimeout = 15 * time.Second

// MaxCallSize is the highest number of multihashes in one Provide or Withdraw.
const MaxCallSize = 1 << 14

// Result is the end of announcing one multihash.
type Result struct {
	// IsStored means that every required keyspace confirmed the record. An
	// unconfirmed record is still served and retried.
	IsStored bool
	// HolderCounts has, at the index of each keyspace version, the servers that
	// had made the record durable when the call returned.
	HolderCounts [keyspace.MaxVersion + 1]int
	// Expiry ends the lease that was announced.
	Expiry time.Time
}
