package view

import (
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// GetKeysOf returns the keys of server id, or none if v is nil or does not list it.
func (v *View) GetKeysOf(id identity.PeerID) keyspace.Set {
	if v != nil {
		if member := v.FindMember(id); member != nil {
			return v.GetKeys(member)
		}
	}
	return keyspace.Set{}
}
