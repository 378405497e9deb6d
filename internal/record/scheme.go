package record

import (
	"errors"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// ErrCrossScheme marks an entry that does not have the form of its keyspace.
var ErrCrossScheme = errors.New("cross-scheme entry")

// Scheme is all that differs between keyspaces. Implementations are stateless.
type Scheme interface {
	Version() keyspace.Version
	// Locate returns the position of content.
	Locate(multihash []byte) keyspace.Position
	// NewEntry returns the form in which this keyspace holds claim.
	NewEntry(network identity.NetworkID, multihash []byte, claim Claim) Entry
	// ParseEntry returns the position of entry and the tag that its claim must
	// have signed. It fails with ErrCrossScheme for an entry of another form.
	ParseEntry(network identity.NetworkID, entry *Entry) (keyspace.Position, Tag, error)
	// Seal packs the encoded Page of one position for a reply. It does not retain page.
	Seal(network identity.NetworkID, position keyspace.Position, page []byte) Group
	// Open reverses Seal. It returns false for a group of another position.
	Open(network identity.NetworkID, position keyspace.Position, group Group) ([]byte, bool)
}

// NewRecord returns claim as scheme holds it.
func NewRecord(scheme Scheme, network identity.NetworkID, multihash []byte, claim Claim, lease *Lease) Record {
	return Record{Position: scheme.Locate(multihash), Entry: scheme.NewEntry(network, multihash, claim), Lease: lease}
}

// MaxPageSize is the highest number of claims in a page.
const MaxPageSize = 64

// MaxPageWithdrawalCount is the highest number of withdrawals in a page.
const MaxPageWithdrawalCount = 16

// Page is claims of one position, with their leases. A page that continues
// another is in ascending order of ID.
type Page struct {
	Claims []Claim
	Leases []*Lease
	// Withdrawals are those of the position's withdrawn claims, which the page omits.
	// They let a reader discard what a replica that has missed them still serves.
	Withdrawals []*Lease
	// HasMore means that the holder has claims after the last one.
	HasMore bool
}

// NewPage packs at most MaxPageSize live records of one position, and
// at most MaxPageWithdrawalCount withdrawn ones.
func NewPage(records []Record, hasMore bool) *Page {
	page := &Page{}
	page.Fill(records, hasMore)
	return page
}

// Fill is NewPage that reuses the slices of page.
func (page *Page) Fill(records []Record, hasMore bool) {
	page.Claims, page.Leases, page.Withdrawals, page.HasMore = page.Claims[:0], page.Leases[:0], page.Withdrawals[:0], hasMore
	for i := range records {
		lease, leases := records[i].Lease, &page.Leases
		if lease.IsWithdrawal {
			leases = &page.Withdrawals
		} else {
			page.Claims = append(page.Claims, records[i].Entry.Claim)
		}
		if !slices.ContainsFunc(*leases, func(other *Lease) bool { return other.Sequence == lease.Sequence && other.Provider == lease.Provider }) {
			*leases = append(*leases, lease)
		}
	}
}

// Code implements codec.Value.
func (page *Page) Code(c *codec.Codec) {
	codec.Pointers(c, &page.Leases, MaxPageSize)
	codec.SliceFunc(c, &page.Claims, MaxPageSize, func(claim *Claim) { page.codeClaim(c, claim) })
	hasWithdrawals := len(page.Withdrawals) > 0
	if c.Flags(&page.HasMore, &hasWithdrawals); !hasWithdrawals {
		return
	}
	if codec.Pointers(c, &page.Withdrawals, MaxPageWithdrawalCount); len(page.Withdrawals) == 0 {
		c.Fail("a page with the flag for withdrawals has none")
	}
}

// codeClaim names the claim's provider and serial by a lease of the page, if one covers it.
func (page *Page) codeClaim(c *codec.Codec, claim *Claim) {
	leaseNumber := 0
	if c.IsEncoding() {
		leaseNumber = 1 + findCoveringLease(page.Leases, claim.ClaimID)
	}
	switch codec.Uint(c, &leaseNumber); {
	case leaseNumber == 0:
		claim.Code(c)
	case leaseNumber > len(page.Leases) || len(page.Leases[leaseNumber-1].Serials) == 0:
		c.Fail("a claim names lease %d of %d, expected a lease with serials", leaseNumber, len(page.Leases))
	default:
		lease := page.Leases[leaseNumber-1]
		offset := claim.Serial - lease.Serials[0].First
		if codec.Uint(c, &offset); c.IsDecoding() {
			claim.ClaimID = ClaimID{lease.Provider, lease.Serials[0].First + offset}
		}
		c.Fixed(claim.Signature[:])
	}
}

// Group is a sealed Page. Its format belongs to the scheme.
type Group []byte

// Code implements codec.Value.
func (group *Group) Code(c *codec.Codec) { codec.Bytes(c, group, 1<<20) }
