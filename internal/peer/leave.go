package peer

import (
	"errors"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/replication"
)

// Leave gives up a server's membership in all keyspaces and waits, at most for
// timeout, until enough other servers have its records. The process should then exit.
func (p *Peer) Leave(timeout time.Duration, done func(error)) {
	p.leave(p.holders[:], false, timeout, done)
}

// PrepareDowngrade is Leave for the keyspaces above the base one, before the old
// binary takes over. After an error, such as a refusal, the server is a member
// as before.
func (p *Peer) PrepareDowngrade(timeout time.Duration, done func(error)) {
	p.leave(p.holders[keyspace.BaseVersion+1:], true, timeout, done)
}

func (p *Peer) leave(holders []*replication.Holder, isPermanent bool, timeout time.Duration, done func(error)) {
	holders = slices.DeleteFunc(slices.Clone(holders), func(holder *replication.Holder) bool { return holder == nil })
	errs := make([]error, len(holders))
	host.ForEach(len(holders), len(holders), func(index int, finish func()) {
		holders[index].Leave(isPermanent, timeout, func(err error) {
			errs[index] = err
			finish()
		})
	}, func() { done(errors.Join(errs...)) })
}
