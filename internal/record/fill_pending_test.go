package record

import (
	"reflect"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

func TestPendingFillIsEncodedAndSigned(t *testing.T) {
	key, network := identity.NewKey([32]byte{1}), identity.NetworkID{2}
	for _, addresses := range [][][]byte{nil, slices.Repeat([][]byte{{4}}, MaxAddressCount)} {
		lease, decoded := &Lease{Sequence: 1, Expiry: 1000, Serials: []SerialRange{{5, 9}}, Addresses: addresses, IsFillPending: true}, &Lease{}
		lease.Sign(network, key)
		if err := codec.Decode(codec.Encode(lease), decoded); err != nil || !reflect.DeepEqual(lease, decoded) || !decoded.Verify(network) {
			t.Fatalf("decoded %+v with error %v, expected the authentic %+v", decoded, err, lease)
		}
		if decoded.IsFillPending = false; decoded.Verify(network) {
			t.Error("the signature verifies without IsFillPending")
		}
	}
}
