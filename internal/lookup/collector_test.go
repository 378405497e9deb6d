package lookup

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
)

func TestCollectorAppliesOnlyAuthenticWithdrawals(t *testing.T) {
	network, multihash, key, otherKey := identity.NetworkID{1}, []byte{0, 1, 7}, identity.NewKey([32]byte{1}), identity.NewKey([32]byte{2})
	signLease := func(key identity.Key, sequence, lastSerial uint64, isWithdrawal bool) *record.Lease {
		lease := &record.Lease{Sequence: sequence, Expiry: 1000, Serials: []record.SerialRange{{First: 1, Last: lastSerial}}, IsWithdrawal: isWithdrawal}
		lease.Sign(network, key)
		return lease
	}
	lease, withdrawal, foreign := signLease(key, 1, 9, false), signLease(key, 2, 1, true), signLease(otherKey, 2, 9, true)
	forged, relabeled := *foreign, *lease
	forged.Provider, relabeled.IsWithdrawal = key.ID(), true
	first, second := record.NewClaim(network, key, 1, multihash), record.NewClaim(network, key, 2, multihash)
	newPage := func(lease *record.Lease, claims ...record.Claim) *record.Page {
		return &record.Page{Claims: claims, Leases: []*record.Lease{lease}}
	}
	newWithdrawals := func(leases ...*record.Lease) *record.Page { return &record.Page{Withdrawals: leases} }
	for _, test := range []struct {
		name  string
		pages []*record.Page
		// expectedSerial is 0 for no record.
		expectedSerial uint64
	}{
		{"a withdrawal before the claim", []*record.Page{newWithdrawals(withdrawal), newPage(lease, first)}, 0},
		{"a withdrawal after the claim", []*record.Page{newPage(lease, first), newWithdrawals(withdrawal)}, 0},
		{"a later claim that had lost to the withdrawn one", []*record.Page{newPage(lease, first, second), newWithdrawals(withdrawal)}, 2},
		{"withdrawals that the provider has not signed", []*record.Page{newPage(lease, first), newWithdrawals(foreign, &forged, &relabeled, lease)}, 1},
		{"a forgery with the id of the withdrawal", []*record.Page{newPage(lease, first), newWithdrawals(&forged), newWithdrawals(withdrawal)}, 0},
		{"a withdrawal in place of a lease", []*record.Page{newPage(withdrawal, first)}, 0},
	} {
		c, serial := newCollector(network, multihash, &signatureCache{}), uint64(0)
		for _, page := range test.pages {
			c.addPage(page, time.UnixMilli(0), DefaultLimit)
			c.emit(nil)
		}
		if len(c.records) > 0 {
			serial = c.records[0].Entry.Claim.Serial
		}
		if serial != test.expectedSerial || c.emittedCount != len(c.records) {
			t.Errorf("%s: the record has serial %d, and %d are emitted; expected serial %d", test.name, serial, c.emittedCount, test.expectedSerial)
		}
	}
}
