package announce

import (
	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
)

// withdrawalSender sends the catalog's pending withdrawals until they have ended. Each keyspace
// has its own queue, so that one that fails or stalls delays neither attempts nor retries in another.
type withdrawalSender struct {
	provider *Provider
	// pendingCount is the pending withdrawals. minNextSerial is at most the NextSerial of each that has one, or 0.
	pendingCount  int
	minNextSerial uint64

	queues [keyspace.MaxVersion - keyspace.BaseVersion + 1]withdrawalQueue
	// overtakenRows has the Sending rows at the last withdrawal at expiry.
	overtakenRows []*backlog.Row
	// entryCount is the ids of the running calls of sendWithdrawnEntries.
	entryCount int
}

// IsSendingWithdrawals reports whether some withdrawal has yet to end its first attempt, or a retry is under way.
func (p *Provider) IsSendingWithdrawals() bool {
	s := &p.withdrawals
	for index := range s.queues {
		if s.queues[index].isSending() {
			return true
		}
	}
	return s.entryCount > 0
}

// start resumes the withdrawals of earlier runs. It blocks.
func (s *withdrawalSender) start(p *Provider) error {
	*s = withdrawalSender{provider: p}
	for version := keyspace.BaseVersion; version <= keyspace.MaxVersion; version++ {
		s.getQueue(version).start(p, version)
	}
	for minSerial := uint64(0); ; {
		page, err := p.Catalog.ListPendingWithdrawals(minSerial, withdrawalPageSize)
		if len(page) == 0 || err != nil {
			return err
		}
		s.add(len(page), backlog.AllSerials.First, page)
		minSerial = page[len(page)-1].Serial + 1
	}
}

// add follows the addition of count pending withdrawals with nextSerial. rows may lack some, which are then left to bulk.
func (s *withdrawalSender) add(count int, nextSerial uint64, rows []store.PendingWithdrawal) {
	s.pendingCount, s.minNextSerial = s.pendingCount+count, backlog.GetEarlier(s.minNextSerial, nextSerial)
	// A keyspace that does not need the lowest serial needs none. The base queue takes all, and so ends those that no keyspace needs.
	lowest := store.PendingWithdrawal{Provided: store.Provided{Serial: backlog.AllSerials.First}, NextSerial: backlog.AllSerials.First}
	for index := range s.queues {
		if q := &s.queues[index]; q.version == keyspace.BaseVersion || s.provider.needsWithdrawal(q.version, &lowest, true) {
			q.add(count, rows)
		} else {
			q.hasSkipped = true
		}
	}
}

func (s *withdrawalSender) getQueue(version keyspace.Version) *withdrawalQueue {
	return &s.queues[version-keyspace.BaseVersion]
}

// mayCoverEarlierClaims reports whether a pending withdrawal may yet hide the earlier claims for the id of serial.
func (s *withdrawalSender) mayCoverEarlierClaims(serial uint64) bool {
	return s.minNextSerial != 0 && serial >= s.minNextSerial
}

// resetIfEmpty corrects pendingCount after edits that have failed but proved durable.
func (s *withdrawalSender) resetIfEmpty() {
	for index := range s.queues {
		if !s.queues[index].isEmpty() {
			return
		}
	}
	s.pendingCount, s.minNextSerial = 0, 0
}
