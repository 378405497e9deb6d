package node

import (
	"reflect"
	"slices"
	"testing"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/lookup"
)

func TestInvalidAddressesAreDroppedFromACopy(t *testing.T) {
	valid := multiaddr.StringCast("/ip4/127.0.0.1/tcp/4001").Bytes()
	signed := [][]byte{{}, valid[:3], valid, {0xff, 0xff, 0x03}}
	provider := lookup.Provider{Addresses: slices.Clone(signed)}
	if addresses := dropInvalidAddresses(provider).Addresses; !reflect.DeepEqual(addresses, [][]byte{valid}) {
		t.Errorf("addresses = %x, expected only %x", addresses, valid)
	}
	if !reflect.DeepEqual(provider.Addresses, signed) {
		t.Error("the addresses of the lease were modified")
	}
}
