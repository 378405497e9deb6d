package record

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
)

func TestUptimeIsCodedWithinItsLimit(t *testing.T) {
	for _, isFillPending := range []bool{false, true} {
		var previous []byte
		for hours := range uint8(MaxUptimeHours + 2) {
			lease := &Lease{Sequence: 1, Expiry: 1000, Serials: []SerialRange{{5, 9}}, Addresses: [][]byte{{4}}, IsFillPending: isFillPending, UptimeHours: hours}
			decoded := &Lease{}
			if err := codec.Decode(codec.Encode(lease), decoded); (err == nil && reflect.DeepEqual(lease, decoded)) != (hours <= MaxUptimeHours) {
				t.Errorf("a lease with %d hours became %+v, with error %v", hours, decoded, err)
			}
			signed := codec.Encode(codec.Func(lease.codeSignedFields))
			if bytes.Equal(signed, previous) {
				t.Errorf("the signed bytes are the same with %d and %d hours", hours-1, hours)
			}
			previous = signed
		}
	}
}
