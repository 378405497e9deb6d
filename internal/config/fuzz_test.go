package config

import (
	"testing"

	"github.com/wayfern/wayfern/internal/codec/codectest"
	"github.com/wayfern/wayfern/internal/identity"
)

func FuzzNetworkFile(f *testing.F) { codectest.FuzzFile(f, LoadNetwork, SaveNetwork, newNetwork()) }
func FuzzKeyFile(f *testing.F)     { codectest.FuzzFile(f, LoadKey, SaveKey, identity.NewKey([32]byte{1})) }

func FuzzPeerFile(f *testing.F) {
	seed := NewPeer(RoleServer)
	seed.ProviderAddresses = []string{"/ip4/127.0.0.1/udp/4100/quic-v1"}
	codectest.FuzzFile(f, func(path string) (Peer, error) { return LoadPeer(path) }, SavePeer, seed)
}
