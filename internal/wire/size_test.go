package wire_test

import (
	"testing"

	"github.com/wayfern/wayfern/internal/wire"
)

// newListRequest lists count records, whose lifetimes have varints of every length.
func newListRequest(count int) *wire.Reconcile {
	part := wire.Part{IsListed: true}
	for index := range count {
		part.Records = append(part.Records, wire.ListedRecord{Lifetime: 1<<(index%63) - int64(index/63%2)})
	}
	return &wire.Reconcile{Salt: ^uint64(0), Parts: []wire.Part{part}}
}

func TestSizeIsTheLengthOfTheEncoding(t *testing.T) {
	for _, message := range []wire.Message{&wire.Empty{}, wire.NewFailure(wire.FailureBusy, "busy"), newListRequest(0), newListRequest(126)} {
		if size, expected := wire.GetSize(message), len(wire.Encode(message)); size != expected {
			t.Errorf("the size of %T is %d, expected %d", message, size, expected)
		}
	}
}
