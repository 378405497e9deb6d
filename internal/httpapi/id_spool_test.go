package httpapi

import (
	"errors"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/node/nodetest"
)

func TestEndlessListTakesNoSpaceOnANearlyFullDisk(t *testing.T) {
	spool, added := newIDSpool(t.TempDir()), nodetest.NewCID("id")
	spool.minFreeSize = math.MaxUint64
	var producer sync.WaitGroup
	isFull := make(chan struct{})
	producer.Go(func() {
		spool.addIDs(func(yield func(cid.Cid, error) bool) {
			for size := 0; size < 20*maxSpoolMemory; size += added.ByteLen() {
				if size < maxSpoolMemory && size+added.ByteLen() >= maxSpoolMemory {
					close(isFull)
				}
				if !yield(added, nil) {
					return
				}
			}
		})
	})
	<-isFull
	readSize := 0
	for id, err := range spool.readIDs {
		if readSize += id.ByteLen(); err != nil || id != added || readSize > 3*maxSpoolMemory {
			break
		}
	}
	spool.abandon()
	producer.Wait()
	defer spool.closeFile()
	if size := len(spool.tail); spool.file != nil || size > maxSpoolMemory+added.ByteLen() || readSize <= 3*maxSpoolMemory {
		t.Errorf("after %d bytes the spool has %d in memory, and a file: %t", readSize, size, spool.file != nil)
	}
}

func TestSpoolUsesHalfOfASmallDisk(t *testing.T) {
	for freeSize, expected := range map[uint64]uint64{100 << 20: minSpoolReserve, 900 << 20: 450 << 20, 1 << 40: maxSpoolReserve} {
		if reserve := getSpoolReserve(freeSize); reserve != expected {
			t.Errorf("of %d free bytes the spool leaves %d, expected %d", freeSize, reserve, expected)
		}
	}
}

func TestFullSpoolFailsIfItsConsumerAwaitsTheEnd(t *testing.T) {
	spool, added := newIDSpool(t.TempDir()), nodetest.NewCID("id")
	spool.minFreeSize, spool.consumerAwaitsEnd = math.MaxUint64, true
	defer time.AfterFunc(time.Minute, spool.abandon).Stop()
	spool.addIDs(func(yield func(cid.Cid, error) bool) {
		for size := 0; size < 2*maxSpoolMemory && yield(added, nil); {
			size += added.ByteLen()
		}
	})
	var lastErr error
	for _, err := range spool.readIDs {
		lastErr = err
	}
	if !errors.Is(lastErr, errSpoolFull) {
		t.Errorf("the ids ended with %v, expected %v", lastErr, errSpoolFull)
	}
}
