package disk

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// BenchmarkIngest decodes, verifies and stores what one of 1,000 servers gets of a
// million ids, in a new store. Requests are in order of position, or of signing.
func BenchmarkIngest(b *testing.B) {
	const copyCount, requestSize = 20_000, 400
	key, records := identity.GenerateKey(), make([]record.Record, copyCount)
	validator := record.Validator{Scheme: v2.Scheme{}, MaxExpiry: time.Now()}
	lease := storetest.NewLease(key.ID(), 0, copyCount, 10)
	lease.Sign(validator.Network, key)
	for serial := range uint64(copyCount) {
		multihash := binary.AppendUvarint(nil, serial)
		records[serial] = record.NewRecord(validator.Scheme, validator.Network, multihash, record.NewClaim(validator.Network, key, serial, multihash), lease)
	}
	for _, isSorted := range []bool{false, true} {
		if isSorted {
			slices.SortFunc(records, record.CompareRecords)
		}
		var requests [][]byte
		for chunk := range slices.Chunk(records, requestSize) {
			requests = append(requests, codec.Encode(new(record.NewBatch(chunk))))
		}
		b.Run(fmt.Sprintf("sorted=%t", isSorted), func(b *testing.B) {
			var cpuTime time.Duration
			for b.Loop() {
				stored, start := openBenchmarkRecords(b, validator.Scheme), storetest.GetCPUTime()
				for _, request := range requests {
					var batch record.Batch
					storetest.RequireNoError(b, codec.Decode(request, &batch))
					valid, err := validator.Validate(batch)
					storetest.RequireNoError(b, err)
					storetest.PutBatches(b, stored, []storetest.Batch{{Writer: key.ID(), Records: valid}})
				}
				waitUntilCompacted(stored)
				cpuTime += storetest.GetCPUTime() - start
			}
			b.ReportMetric(float64(cpuTime)/float64(b.N*copyCount), "cpu-ns/copy")
		})
	}
}
