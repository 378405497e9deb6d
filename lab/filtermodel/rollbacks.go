package filtermodel

import "slices"

// intent is what the check knows of one round of requests. No server sees it.
type intent struct {
	records                    []int
	epoch, deadline, startTime int
	isConfirmed                bool
	// intactAcks has the servers that acknowledged and were not rolled back, with their intentCount then.
	intactAcks map[*replica]int
}

// recordRollback follows a start of r from a disk that may be a backup. A replaced disk is no rollback, since views tell it apart.
func (k *keyspace) recordRollback(r *replica) {
	for _, in := range k.intents {
		if count, exists := in.intactAcks[r]; exists && count > r.intentCount && r.firstEpoch <= in.epoch {
			delete(in.intactAcks, r)
		}
	}
}

// isIntentLost reports whether a pull of every replica has missed an intent for the key of record
// because all servers that acknowledged it were rolled back. That is a stated limit.
func (k *keyspace) isIntentLost(record, now int) bool {
	return slices.ContainsFunc(k.intents, func(in *intent) bool {
		return in.isConfirmed && len(in.intactAcks) == 0 && k.views[in.epoch].isFullyPulled && now < in.deadline+clockTolerance && slices.Contains(in.records, record)
	})
}
