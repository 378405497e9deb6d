package record_test

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/record"
)

const firstSerial = 1_800_000_000_000_000_000

// encodedLease is the serials that a lease covers, its bytes in a renewal, and its bytes in a lookup reply.
type encodedLease struct {
	serials                []record.SerialRange
	renewalSize, replySize int
}

func encodeLease(serials []record.SerialRange) int {
	return len(codec.Encode(&record.Lease{Sequence: firstSerial, Expiry: 1_800_000_000_000, Serials: serials, Addresses: [][]byte{make([]byte, 9)}}))
}

func encodePacked(ranges []record.SerialRange) (leases []encodedLease) {
	for _, serials := range record.SplitSerials(ranges) {
		size := encodeLease(serials)
		leases = append(leases, encodedLease{serials, size, size})
	}
	return leases
}

func encodeVarints(ranges []record.SerialRange) (leases []encodedLease) {
	for serials := range slices.Chunk(ranges, 32) {
		var data []byte
		previous := uint64(0)
		for _, r := range serials {
			data, previous = binary.AppendUvarint(binary.AppendUvarint(data, r.First-previous), r.Last-r.First), r.Last
		}
		size := encodeLease(nil) + len(data)
		leases = append(leases, encodedLease{serials, size, size})
	}
	return leases
}

// encodeBlocks gives each block of 2,048 serials a bitmap. With isTree, one lease signs
// a Merkle root over the bitmaps, and a reply carries a path of 32-byte hashes.
func encodeBlocks(ranges []record.SerialRange, isTree bool) (leases []encodedLease) {
	const blockSize = 2048
	blockCount := (ranges[len(ranges)-1].Last-firstSerial)/blockSize + 1
	for block := range blockCount {
		serials := []record.SerialRange{{First: firstSerial + block*blockSize, Last: firstSerial + (block+1)*blockSize - 1}}
		lease := encodedLease{serials, encodeLease(serials) + blockSize/8, encodeLease(serials) + blockSize/8}
		if isTree {
			lease.renewalSize, lease.replySize = blockSize/8, lease.replySize+32*bits.Len64(blockCount-1)
		}
		leases = append(leases, lease)
	}
	return leases
}

func selectRanges(ranges []record.SerialRange, serials []uint64) []record.SerialRange {
	return slices.DeleteFunc(slices.Clone(ranges), func(r record.SerialRange) bool {
		index, _ := slices.BinarySearch(serials, r.First)
		return index == len(serials) || serials[index] > r.Last
	})
}

// BenchmarkLeaseDesigns reports the lease bytes of one renewal after random
// withdrawals, in both keyspaces, and those of one record in a lookup reply. A
// server gets only the leases that cover an id of its region.
func BenchmarkLeaseDesigns(b *testing.B) {
	for _, network := range []struct{ idCount, serverCount, regionCount int }{{1_000_000, 1000, 32}, {20_000_000, 60_000, 2048}} {
		for _, share := range []float64{0.01, 0.1, 0.5} {
			random := rand.New(rand.NewPCG(1, 0))
			var ranges []record.SerialRange
			var region []uint64
			for serial, count := uint64(firstSerial), 0; count < network.idCount; serial++ {
				if random.Float64() >= share {
					if ranges, count = record.AppendSerial(ranges, serial), count+1; random.IntN(network.regionCount) == 0 {
						region = append(region, serial)
					}
				}
			}
			for _, design := range []struct {
				name   string
				encode func() []encodedLease
			}{
				{"varint-ranges", func() []encodedLease { return encodeVarints(ranges) }},
				{"block-bitmaps", func() []encodedLease { return encodeBlocks(ranges, false) }},
				{"merkle-bitmaps", func() []encodedLease { return encodeBlocks(ranges, true) }},
				{"packed-ranges", func() []encodedLease { return encodePacked(ranges) }},
				{"region-varint-ranges", func() []encodedLease { return encodeVarints(selectRanges(ranges, region)) }},
				{"region-packed-ranges", func() []encodedLease { return encodePacked(selectRanges(ranges, region)) }},
			} {
				b.Run(fmt.Sprintf("servers=%d/withdrawn=%v/%s", network.serverCount, share, design.name), func(b *testing.B) {
					var leases []encodedLease
					for b.Loop() {
						leases = design.encode()
					}
					renewalSize, replySize, leaseCount := 0, 0, 0
					for _, lease := range leases {
						first, _ := slices.BinarySearch(region, lease.serials[0].First)
						if end, _ := slices.BinarySearch(region, lease.serials[len(lease.serials)-1].Last+1); end > first {
							renewalSize, replySize, leaseCount = renewalSize+lease.renewalSize, replySize+(end-first)*lease.replySize, leaseCount+1
						}
					}
					b.ReportMetric(float64(2*network.serverCount*renewalSize)/float64(network.idCount), "renewal-B/id")
					b.ReportMetric(float64(replySize)/float64(len(region)), "reply-B/record")
					b.ReportMetric(float64(leaseCount), "leases/server")
				})
			}
		}
	}
}
