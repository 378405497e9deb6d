package wire

import (
	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/policy"
)

// GetOldPeers asks a server, for an operator, about the old clients that send it heartbeats.
type GetOldPeers struct{ Authorization policy.CensusAuthorization }

// Code implements codec.Value.
func (m *GetOldPeers) Code(c *codec.Codec) { m.Authorization.Code(c) }

// OldPeers answers GetOldPeers.
type OldPeers struct {
	// Profile is that of the server, or nil unless it has the base version.
	Profile *census.Profile
	Clients census.OldPeers
}

// Code implements codec.Value.
func (m *OldPeers) Code(c *codec.Codec) {
	codec.Optional(c, &m.Profile)
	m.Clients.Code(c)
}
