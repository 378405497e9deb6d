package replication

import (
	"cmp"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// Destination is where a session stores what it pulls.
type Destination struct {
	Scheme  record.Scheme
	Records store.Records
}

// entryID identifies an entry without the scheme that maps its key to a position.
type entryID struct {
	key   string
	claim record.ClaimID
}

func newEntryID(entry *record.Entry) entryID { return entryID{string(entry.Key), entry.Claim.ClaimID} }

// expiries holds the expiry of each entry of a batch.
type expiries map[entryID]int64

func newExpiries(batch record.Batch) expiries {
	result, leases := expiries{}, record.NewLeaseIndex(batch.Leases)
	for i := range batch.Entries {
		if lease := leases.Find(batch.Entries[i].Claim.ClaimID); lease != nil {
			result[newEntryID(&batch.Entries[i])] = lease.Expiry
		}
	}
	return result
}

// pull stores the entries of batch that are missing or expire sooner here, and
// returns their number. It blocks.
func (s *Session) pull(leaves []record.Range, batch record.Batch, validator record.Validator) (int, error) {
	missing := newExpiries(batch)
	for _, leaf := range leaves {
		if err := s.Local.scan(leaf, func(r *record.Record) bool {
			if id := newEntryID(&r.Entry); missing[id] <= r.Lease.Expiry {
				delete(missing, id)
			}
			return true
		}); err != nil {
			return 0, err
		}
	}
	pulled := record.Batch{Leases: batch.Leases}
	for _, entry := range batch.Entries {
		if _, isMissing := missing[newEntryID(&entry)]; isMissing {
			pulled.Entries = append(pulled.Entries, entry)
		}
	}
	if len(pulled.Entries) == 0 {
		return 0, nil
	}
	// A defect ends the session, because a copy that skips an entry proves nothing.
	records, defect := validator.Validate(pulled)
	_, err := s.Pull.Records.Put(s.Server.ID, records, nil)
	return len(records), cmp.Or(err, defect)
}

// push sends, a page at a time, the local records in ranges that are missing
// from remote or expire sooner there. Then it runs next.
func (s *Session) push(ranges []record.Range, remote expiries, next func()) {
	if len(ranges) == 0 {
		next()
		return
	}
	var page []record.Record
	s.offload(func() error {
		for len(ranges) > 0 {
			isPageFull := false
			if err := s.Local.scan(ranges[0], func(r *record.Record) bool {
				if isPageFull = len(page) == pushPageSize; isPageFull {
					id := r.ID()
					ranges[0].Lower = id[:]
				} else if remote[newEntryID(&r.Entry)] < r.Lease.Expiry {
					page = append(page, *r)
				}
				return !isPageFull
			}); err != nil || isPageFull {
				return err
			}
			ranges = ranges[1:]
		}
		return nil
	}, func() {
		if len(page) == 0 {
			next()
			return
		}
		request := &wire.Store{
			Context:    s.Router.Directory.NewContext(s.Keyspace, s.View, s.received),
			Credential: s.Credential,
			Batch:      record.NewBatch(page),
		}
		host.Call(s.Router, s.Server, request, GetTimeout(s.Router.Network.RequestTimeout, len(page)), func(reply *wire.StoreReply, err error) {
			if !s.proceed(err) {
				return
			}
			s.outcome.TransferCount += len(page)
			if s.absorb(&reply.Context, reply.Receipt); !s.isStopped {
				s.push(ranges, remote, next)
			}
		})
	})
}
