package record

import (
	"reflect"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

func TestWithdrawalCannotBeMadeFromALease(t *testing.T) {
	key, network := identity.NewKey([32]byte{1}), identity.NetworkID{2}
	for _, isWithdrawal := range []bool{false, true} {
		lease, decoded := &Lease{Sequence: 1, Expiry: 1000, Serials: []SerialRange{{5, 9}}, IsWithdrawal: isWithdrawal}, &Lease{}
		lease.Sign(network, key)
		if err := codec.Decode(codec.Encode(lease), decoded); err != nil || !reflect.DeepEqual(lease, decoded) || !decoded.Verify(network) {
			t.Fatalf("decoded %+v with error %v, expected the authentic %+v", decoded, err, lease)
		}
		if decoded.IsWithdrawal = !isWithdrawal; decoded.Verify(network) {
			t.Errorf("the signature for IsWithdrawal = %t verifies for the opposite value", isWithdrawal)
		}
	}
}

func TestWithdrawalOverridesLaterLeases(t *testing.T) {
	withdrawal := &Lease{Sequence: 1, Expiry: 1000, Serials: []SerialRange{{5, 5}}, IsWithdrawal: true}
	later := &Lease{Sequence: 2, Expiry: 2000, Serials: []SerialRange{{1, 9}}}
	for _, leases := range [][]*Lease{{withdrawal, later}, {later, withdrawal}} {
		for serial, expected := range map[uint64]*Lease{5: withdrawal, 6: later} {
			if id := (ClaimID{Serial: serial}); FindLease(leases, id) != expected || NewLeaseIndex(leases).Find(id) != expected {
				t.Errorf("serial %d has the lease %+v, expected %+v", serial, FindLease(leases, id), expected)
			}
		}
	}
}

func TestPageHasWithdrawalsInsteadOfTheirClaims(t *testing.T) {
	live, withdrawal := &Lease{Sequence: 1, Serials: []SerialRange{{1, 9}}}, &Lease{Sequence: 2, Serials: []SerialRange{{1, 2}}, IsWithdrawal: true}
	newRecord := func(serial uint64, lease *Lease) Record {
		return Record{Entry: Entry{Claim: Claim{ClaimID: ClaimID{Serial: serial}}}, Lease: lease}
	}
	var decoded Page
	err := codec.Decode(codec.Encode(NewPage([]Record{newRecord(1, withdrawal), newRecord(2, withdrawal), newRecord(3, live)}, false)), &decoded)
	expected := Page{Claims: []Claim{{ClaimID: ClaimID{Serial: 3}}}, Leases: []*Lease{live}, Withdrawals: []*Lease{withdrawal}}
	if err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, expected)
	}
}
