package schema

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

// WriteAll implements store.Records.
func (r *Records) WriteAll(writes []*store.Write) {
	var filterEntries []keyfilter.Entry
	var merges, separate []*store.Write
	var puts []*pendingPut
	shared := map[account]*store.Write{}
	for _, write := range writes {
		peer := account(write.Writer[:])
		switch {
		case len(write.Records) == 0:
			filterEntries, merges = append(filterEntries, write.FilterEntries...), append(merges, write)
		case shared[peer] != nil || slices.ContainsFunc(write.Records, func(r record.Record) bool { return r.Entry.Claim.Provider != write.Writer }):
			separate = append(separate, write)
		default:
			var page *store.Page
			if page, write.Err = store.NewPage(write.Records, nil); write.Err == nil {
				puts, shared[peer] = append(puts, newPendingPut(write.Writer, page)), write
			}
		}
	}
	var err error
	if len(puts) > 0 {
		slices.SortFunc(puts, func(a, b *pendingPut) int { return bytes.Compare(a.writer[:], b.writer[:]) })
		r.putCount.Add(1)
		_, err = r.commitPuts(puts, filterEntries)
		r.putCount.Add(1)
	} else if len(filterEntries) > 0 { // which need not wait for the index
		err = r.filter.merge(filterEntries, len(merges) > 1)
	}
	for _, put := range puts {
		shared[account(put.writer[:])].Err = cmp.Or(err, put.quotaErr)
	}
	for _, write := range merges {
		write.Err = err
	}
	if len(separate) > 0 {
		_, separate[0].Err = r.Put(separate[0].Writer, separate[0].Records, nil)
		r.WriteAll(separate[1:])
	}
}
