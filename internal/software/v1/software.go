// Package v1 assembles the old software, which speaks only the base keyspace.
package v1

import (
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/record"
	schemev1 "github.com/wayfern/wayfern/internal/scheme/v1"
)

// NewSoftware returns what wayfern-v1 runs.
func NewSoftware() peer.Software {
	return peer.Software{Schemes: []record.Scheme{schemev1.Scheme{}}}
}
