package recovery_test

import (
	"errors"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestOnlyAQuotaOfTheWholeStoreIsAWriteError(t *testing.T) {
	for name, test := range map[string]struct {
		quota        store.Quota
		isWriteError bool
	}{
		"max_entries":                  {store.Quota{MaxEntries: 1}, true},
		"max_lease_bytes":              {store.Quota{MaxLeaseBytes: 1}, true},
		"max_entries_per_writer":       {store.Quota{MaxEntriesPerWriter: 1}, false},
		"max_lease_bytes_per_provider": {store.Quota{MaxLeaseBytesPerProvider: 1}, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair)
			server := n.AddPeer(config.RoleServer, simtest.OldVersion)
			server.Crash()
			server.Disk.Stores[simtest.OldVersion] = memory.NewRecords(test.quota)
			server.Start()
			n.WaitUntilReady()
			refusalCount := 0
			n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
				if failure, isFailure := message.(*wire.Failure); isFailure && failure.Reason == wire.FailureQuota {
					refusalCount++
				}
			}
			n.Store(n.OldClient, 5)
			if n.Run(time.Second); refusalCount == 0 {
				t.Fatal("the server has refused no write")
			}
			if reason := server.Peer.GetHolder(simtest.OldVersion).DescribeWriteError(); (reason != "") != test.isWriteError {
				t.Errorf("the write error is %q, expected one: %t", reason, test.isWriteError)
			}
		})
	}
}

// unreadableRecords fails every read of a reader, and counts them.
type unreadableRecords struct {
	store.Records
	failureCount int
}

func (r *unreadableRecords) fail() error {
	r.failureCount++
	return errors.New("injected read error")
}

func (r *unreadableRecords) ReadPages(keyspace.Prefix, *record.ClaimID, int, int64, func([]record.Record, bool) bool) error {
	return r.fail()
}

func (r *unreadableRecords) ScanOffsets(keyspace.Prefix, int64, func(uint64) bool) error {
	return r.fail()
}

func (*unreadableRecords) PeekIndex(keyspace.Prefix, []store.IndexEntry) ([]store.IndexEntry, bool) {
	return nil, false
}

func TestFailedReadIsNoWriteError(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0)
	holder := n.GetServers()[0].Peer.GetHolder(simtest.OldVersion)
	records := &unreadableRecords{Records: holder.Records}
	holder.Records = records
	n.ExpectAbsent(n.NewContents(20), n.OldClient)
	if reason := holder.DescribeWriteError(); records.failureCount == 0 || reason != "" {
		t.Errorf("after %d failed reads the write error is %q, expected at least 1 and none", records.failureCount, reason)
	}
}
