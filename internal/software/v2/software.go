// Package v2 assembles the new software: both schemes and the bridge.
package v2

import (
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/migration/bridge"
	"github.com/wayfern/wayfern/internal/migration/convert"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/record"
	schemev1 "github.com/wayfern/wayfern/internal/scheme/v1"
	schemev2 "github.com/wayfern/wayfern/internal/scheme/v2"
)

// NewSoftware returns what wayfern and the public Go API run.
func NewSoftware() peer.Software {
	return peer.Software{Schemes: []record.Scheme{schemev1.Scheme{}, schemev2.Scheme{}}, NewDelegate: newDelegate}
}

func newDelegate(p *peer.Peer) host.Handler { return convert.NewHandler(p, bridge.New(p)) }
