package routing

import "github.com/wayfern/wayfern/internal/identity"

// WalkResult is the end of a walk.
type WalkResult struct {
	// Closest is up to keyspace.ReplicaCount servers that replied, closest first.
	Closest []identity.Endpoint
	// HopCount is the length of the referral chain to the closest of them. A
	// server from the local table is 1 hop away.
	HopCount     int
	RequestCount int
}
