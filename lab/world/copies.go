package world

import (
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/record"
	softwarev1 "github.com/wayfern/wayfern/internal/software/v1"
	softwarev2 "github.com/wayfern/wayfern/internal/software/v2"
	"github.com/wayfern/wayfern/internal/store"
)

// The software versions, which are also the keyspaces.
const (
	OldVersion keyspace.Version = 1
	NewVersion keyspace.Version = 2
)

// GetSoftware returns the software of a version.
func GetSoftware(version keyspace.Version) peer.Software {
	if version == OldVersion {
		return softwarev1.NewSoftware()
	}
	return softwarev2.NewSoftware()
}

// GetScheme returns the scheme of a keyspace.
func GetScheme(version keyspace.Version) record.Scheme {
	return GetSoftware(version).Schemes[version-1]
}

// ListPositions returns the positions of multihash, as history.Lookup records them.
func ListPositions(multihash []byte) []string {
	return []string{GetScheme(OldVersion).Locate(multihash).String(), GetScheme(NewVersion).Locate(multihash).String()}
}

// CopyQuery asks which of Servers hold records of Content.
type CopyQuery struct {
	Content  Content
	Keyspace keyspace.Version
	Servers  []NodeID
	// IncludesWithdrawn adds the copies that a withdrawal hides.
	IncludesWithdrawn bool
}

// Copy is one record in the store of one server.
type Copy struct {
	Server      NodeID
	Provider    identity.PeerID
	Expiry      time.Time
	IsWithdrawn bool
}

// ReadCopies returns the copies in records, the store of server in the query's
// keyspace, that have not expired at now. It blocks.
func (q CopyQuery) ReadCopies(server NodeID, records store.Records, now time.Time) (copies []Copy, err error) {
	position := GetScheme(q.Keyspace).Locate(NewMultihash(q.Content))
	err = records.Scan(record.NewPrefixRange(keyspace.NewPrefix(position, keyspace.BitCount)), now.UnixMilli(), func(r *record.Record) bool {
		if q.IncludesWithdrawn || !r.Lease.IsWithdrawal {
			copies = append(copies, Copy{Server: server, Provider: r.Lease.Provider, Expiry: r.Lease.GetExpiryTime(), IsWithdrawn: r.Lease.IsWithdrawal})
		}
		return true
	})
	return copies, err
}
