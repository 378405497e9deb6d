package recovery

import (
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
)

// FilterCopier pulls the entries and deadlines of another server's key filter.
type FilterCopier interface {
	PullFilter(server identity.Endpoint, keys keyspace.Set, done func(error))
}

// startWithDeadlines starts a pull that may add coverage, and ends it only once the source's deadlines are merged
// too. A comparison of records omits them, and an earlier deadline from another source could end a confirmed record.
func (rv *Recoverer) startWithDeadlines(pull *reconcile.Session, done func(reconcile.Outcome)) {
	pull.Start(func(result reconcile.Outcome) {
		if result.Err != nil || pull.IsProbe || result.ComparedKeys.IsEmpty() {
			done(result)
			return
		}
		rv.filter.PullFilter(pull.Server, result.ComparedKeys, func(err error) {
			if err != nil {
				result.Err, result.Source, result.ComparedKeys = err, nil, keyspace.Set{}
			}
			done(result)
		})
	})
}
