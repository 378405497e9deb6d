package storetest

import (
	"crypto/sha512"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

const (
	// LargeProviderCount providers hold half of a Server's entries.
	LargeProviderCount = 10
	// serialStride is the serials of a provider per entry that one server holds.
	serialStride    = 3000
	serverBatchSize = 400
	neighborCount   = 24
	// endedKeyFactor is the keys whose records have ended within the filter's retention, per live one.
	endedKeyFactor  = 2
	dayMilliseconds = 24 * 60 * 60 * 1000
)

// Server describes the entries of one keyspace on a server.
type Server struct {
	Scheme     record.Scheme
	EntryCount int
	// SmallProviderCount providers, with a lease each, share the other half.
	SmallProviderCount int
	// Expiry is that of the latest lease. The deadlines follow 2.5 to 3 days later, so no refresh is due.
	Expiry int64
}

// NewProductionServer returns half of the 1.33 million copies of a production server.
func NewProductionServer(scheme record.Scheme, expiry int64) Server {
	return Server{Scheme: scheme, EntryCount: 665_000, SmallProviderCount: 50_000, Expiry: expiry}
}

// Batch is the arguments of one Put.
type Batch struct {
	Writer  identity.PeerID
	Records []record.Record
}

func getFirstSerial(providerIndex int) uint64 { return 1<<60 + uint64(providerIndex)*0x9e3779b97f5 }

// roundDeadline rounds as a production network's writers do.
func roundDeadline(deadline int64) int64 {
	const unitMilliseconds = 1024 * 1000
	return deadline - deadline%unitMilliseconds
}

// NewLease returns a lease of all of a provider's entries. Its four addresses and
// its invalid signature are as incompressible as real ones.
func (s Server) NewLease(providerIndex int, expiry int64) *record.Lease {
	provider, first := NewPeerID(providerIndex), getFirstSerial(providerIndex)
	lease, hosts := NewLease(provider, first, first+uint64(s.EntryCount)*serialStride, expiry), sha512.Sum512(provider[:])
	for _, host := range [][]byte{append([]byte{4}, hosts[:4]...), append([]byte{41}, hosts[4:20]...)} {
		lease.Addresses = append(lease.Addresses, slices.Concat(host, []byte{6, 15, 161}), slices.Concat(host, []byte{145, 2, 15, 161, 205, 3}))
	}
	lease.Signature = sha512.Sum512(codec.Encode(lease))
	return lease
}

// NewBatches returns all entries, at random positions in each batch. The large
// providers write their own, and neighbouring servers those of the small ones.
func (s Server) NewBatches() (batches []Batch) {
	random, leases := rand.New(rand.NewPCG(1, 0)), make([]*record.Lease, LargeProviderCount+s.SmallProviderCount)
	for i := range leases {
		leases[i] = s.NewLease(i, s.Expiry-random.Int64N(1<<20))
	}
	entryCounts := make([]uint64, len(leases))
	for first := 0; first < s.EntryCount; first += serverBatchSize {
		providerIndex, isSmall := random.IntN(LargeProviderCount), s.SmallProviderCount > 0 && len(batches)%2 == 1
		batch := Batch{Writer: NewPeerID(providerIndex)}
		if isSmall {
			batch.Writer = NewPeerID(-100 - random.IntN(neighborCount))
		}
		for contentIndex := first; contentIndex < min(first+serverBatchSize, s.EntryCount); contentIndex++ {
			if isSmall {
				providerIndex = LargeProviderCount + random.IntN(s.SmallProviderCount)
			}
			serial := getFirstSerial(providerIndex) + entryCounts[providerIndex]*serialStride + random.Uint64N(serialStride)
			entryCounts[providerIndex]++
			added := NewRecord(s.Scheme, leases[providerIndex], serial, contentIndex)
			added.Deadline = roundDeadline(s.Expiry + 3*dayMilliseconds - int64(contentIndex)*7919%(dayMilliseconds/2))
			batch.Records = append(batch.Records, added)
		}
		batches = append(batches, batch)
	}
	return batches
}

// MergeEndedKeys adds to the key filter what four days of ended records leave in it.
func (s Server) MergeEndedKeys(records store.Records) error {
	random, entries := rand.New(rand.NewPCG(2, 0)), make([]keyfilter.Entry, endedKeyFactor*s.EntryCount)
	for i := range entries {
		entries[i] = keyfilter.Entry{Fingerprint: keyfilter.ConvertOffset(random.Uint64()), Deadline: roundDeadline(s.Expiry + random.Int64N(2*dayMilliseconds))}
	}
	for chunk := range slices.Chunk(entries, 16<<10) {
		if err := records.GetFilter().Merge(chunk); err != nil {
			return err
		}
	}
	return nil
}

// PutBatches writes batches, whose records must all be new.
func PutBatches(t testing.TB, records store.Records, batches []Batch) {
	for _, batch := range batches {
		if addedCount, err := records.Put(batch.Writer, batch.Records, nil); err != nil || addedCount != len(batch.Records) {
			t.Fatalf("Put returned %d, %v, expected %d", addedCount, err, len(batch.Records))
		}
	}
}

// GetCPUTime returns the user and system time of this process.
func GetCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// GetDirectorySize returns the bytes of the files under directory, which may be in use.
func GetDirectorySize(t testing.TB, directory string) (size int64) {
	RequireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		info, statErr := os.Stat(path)
		if statErr == nil && !info.IsDir() {
			size += info.Size()
		}
		if errors.Is(statErr, fs.ErrNotExist) && path != directory {
			return nil
		}
		return errors.Join(err, statErr)
	}))
	return size
}
