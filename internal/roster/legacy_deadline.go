package roster

import (
	"time"

	"github.com/wayfern/wayfern/internal/record"
)

// legacyDeadlineExtension is the codec.Extension of entries and snapshots that has the record.LegacyDeadline.
const legacyDeadlineExtension = 62

// AddLegacyDeadline sets the network's legacy deadline in entry, unless an earlier entry has done so.
func (r *Roster) AddLegacyDeadline(entry *Entry, now time.Time) {
	switch {
	case r.legacyDeadline != record.UnknownLegacyDeadline:
	case r.epoch == 0:
		entry.legacyDeadline = record.NoLegacyClaims
	default:
		entry.legacyDeadline = record.LegacyDeadline(now.Add(r.parameters.GetRetention()).UnixMilli())
	}
}

// GetLegacyDeadline returns the deadline of the claims that were stored without an intent.
func (r *Roster) GetLegacyDeadline() record.LegacyDeadline { return r.legacyDeadline }
