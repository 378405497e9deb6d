// Package census counts online clients by software version.
package census

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// ServerCount is the number of closest servers that get a client's heartbeats.
const ServerCount = 3

// Count is what one server has seen of the clients of one version.
type Count struct {
	Version keyspace.Version
	// Clients is the weight of the online clients, in thousandths of a client.
	Clients uint64
	// Lookups is their lookup rate, in lookups per 1,000 seconds.
	Lookups uint64
}

// Report is a server's counts, in ascending order of version.
type Report []Count

// Code implements codec.Value.
func (report *Report) Code(c *codec.Codec) {
	codec.SliceFunc(c, (*[]Count)(report), int(keyspace.MaxVersion), func(count *Count) {
		count.Version.Code(c)
		codec.Uint(c, &count.Clients)
		codec.Uint(c, &count.Lookups)
	})
}
