package faulty

import (
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxAlteredCount bounds the stored records of one key that are altered for a page.
	maxAlteredCount = 8
	// sequenceLead puts a forged lease, view or policy ahead of every real one.
	sequenceLead = 1 << 32
)

var (
	// forgerKey provides nothing. A lookup that returns its id, or
	// forgedAddress, has accepted an invalid record.
	forgerKey     = identity.NewKey(sha256.Sum256([]byte("faulty server")))
	forgedAddress = multiaddr.StringCast("/ip4/127.0.0.1/udp/9").Bytes()
	// expiredKey signs the expired records. Their claims are valid, so a store that also
	// had an unexpired lease of the same key would rightly serve them.
	expiredKey = identity.NewKey(sha256.Sum256([]byte("expired provider")))
	// pastExpiry is fixed, since the server's clock may be ahead by more than a record lifetime.
	pastExpiry = time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)
	// otherMultihash is an identity multihash that no scenario announces.
	otherMultihash = []byte("\x00\x05other")
)

// newRandomID returns a valid peer id whose key is discarded.
func newRandomID(random *rand.Rand) identity.PeerID {
	return identity.NewKey(keyspace.NewRandomPosition(random, keyspace.Prefix{})).ID()
}

// forger makes the invalid values of one reply.
type forger struct {
	network  *config.Network
	behavior Behavior
	now      time.Time
}

// newRecord returns a record of forgerKey or expiredKey with valid signatures.
func (f forger) newRecord(multihash []byte, serial uint64, expiry time.Time) record.Record {
	lease := &record.Lease{Sequence: uint64(expiry.UnixMilli()), Expiry: expiry.UnixMilli(), Serials: []record.SerialRange{{Last: math.MaxUint64}}, Addresses: [][]byte{forgedAddress}}
	key := forgerKey
	if f.behavior == ExpiredRecords {
		key = expiredKey
	}
	lease.Sign(f.network.ID, key)
	return record.Record{Entry: record.Entry{Claim: record.NewClaim(f.network.ID, key, serial, multihash)}, Lease: lease}
}

// forgeRecords returns invalid records for t, of which only Entry.Claim and
// Lease are set. Each fails one check only, except that CrossScheme leaves the
// defect to the caller's encoding. serial is that of the forger's own claim.
func (f forger) forgeRecords(t *target, serial uint64) []record.Record {
	multihash, expiry := t.multihash, f.now.Add(f.network.RecordLifetime/2)
	if multihash == nil || f.behavior == WrongContent {
		multihash = otherMultihash
	}
	if f.behavior == ExpiredRecords {
		expiry = pastExpiry
	}
	records := []record.Record{f.newRecord(multihash, serial, expiry)}
	stored := t.stored[:min(len(t.stored), maxAlteredCount)]
	switch f.behavior {
	case ForgedClaims, EndlessPages:
		if f.behavior == ForgedClaims {
			records = append(records, stored...)
		}
		for index := range records {
			records[index].Entry.Claim.Signature[0] ^= 1
		}
	case ForgedLeases:
		records = append(records, stored...)
		for index := range records {
			lease := *records[index].Lease
			lease.Sequence, lease.Addresses = lease.Sequence+sequenceLead, [][]byte{forgedAddress}
			// The checker reports a forged address only under an expiry that was signed.
			if lease.Expiry = max(lease.Expiry, expiry.UnixMilli()); records[index].Entry.Claim.Serial%2 == 0 {
				lease.Expiry++
			}
			records[index].Lease = &lease
		}
	case ExpiredRecords:
		records = append(records, slices.DeleteFunc(slices.Clone(stored), func(r record.Record) bool { return r.Lease.GetExpiryTime().After(f.now) })...)
	}
	return records
}

// forgePage returns invalid records for t, followed by those of honest, which may be nil.
func (f forger) forgePage(t *target, after *record.ClaimID, honest *record.Page) *record.Page {
	serial := uint64(1)
	if after != nil && after.Provider == forgerKey.ID() {
		serial = after.Serial + 1
	}
	page := record.NewPage(f.forgeRecords(t, serial), f.behavior == EndlessPages)
	if honest != nil {
		page.Claims, page.Leases, page.HasMore = append(page.Claims, honest.Claims...), append(page.Leases, honest.Leases...), honest.HasMore
	}
	return page
}

// canPrecede reports whether honest, which may be nil, leaves room for invalid records in its page.
func canPrecede(honest *record.Page) bool {
	return honest == nil || max(len(honest.Claims), len(honest.Leases))+maxAlteredCount < record.MaxPageSize
}

// forgeBatch returns batch, which has an entry, with an invalid record added.
func (f forger) forgeBatch(scheme record.Scheme, batch record.Batch) record.Batch {
	first := batch.Entries[0]
	t := &target{multihash: otherMultihash}
	if scheme.Version() == keyspace.BaseVersion {
		t.multihash = first.Key
	}
	forged := f.forgeRecords(t, 1)[0]
	if f.behavior == CrossScheme {
		scheme = getOtherScheme(scheme)
	}
	entry := scheme.NewEntry(f.network.ID, t.multihash, forged.Entry.Claim)
	return record.Batch{Entries: append([]record.Entry{entry}, batch.Entries...), Leases: append([]*record.Lease{forged.Lease}, batch.Leases...)}
}

// forgeCertificate returns a majority of endorsements, all signed by forgerKey.
func (f forger) forgeCertificate(preimage []byte) (certificate identity.Certificate) {
	for index := range f.network.Coordinators.GetMajority() {
		certificate = append(certificate, identity.Endorsement{Index: index, Signature: forgerKey.Sign(preimage)})
	}
	return certificate
}

// forgeContext replaces the view or the policy of context. The view has no
// member, so a peer that adopted it would reach no replica.
func (f forger) forgeContext(context *wire.Context) {
	if f.behavior == UncertifiedViews {
		forged := &view.View{ID: view.ID{Keyspace: context.Keyspace, Epoch: context.ViewEpoch + sequenceLead}, PreviousEpoch: context.ViewEpoch}
		forged.Certificate = f.forgeCertificate(forged.NewPreimage(f.network.ID))
		context.View, context.ViewEpoch = forged, forged.Epoch
		return
	}
	forged := policy.NewGenesis()
	forged.Sequence, forged.MinReadVersion = context.PolicySequence+sequenceLead, keyspace.MaxVersion
	forged.Certificate = f.forgeCertificate(forged.NewPreimage(f.network.ID))
	context.Policy, context.PolicySequence = forged, forged.Sequence
}
