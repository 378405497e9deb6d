package httpapi

import (
	"context"
	"fmt"
	"hash/maphash"
	"net/http"
	"slices"
	"sync"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/store"
)

// maxWithdrawalCount bounds provideOrder.withdrawals to about 20 MB.
const maxWithdrawalCount = 1 << 19

var withdrawalSeed = maphash.MakeSeed()

// provideOrder keeps a replayed provide call from undoing a later call or a
// withdrawal. It compares only the signer's timestamps, so clock skew is harmless.
type provideOrder struct {
	mutex sync.Mutex
	// state has savedOrder. It is nil if nothing outlasts the process.
	state store.State
	// newestTimestamp is the highest Timestamp of an admitted call.
	newestTimestamp int64
	// appliedTimestamp is the highest Timestamp that was saved and whose addresses were set.
	appliedTimestamp int64
	// closedTimestamp is the highest Timestamp of a call that a forgotten withdrawal may have followed.
	closedTimestamp int64
	// withdrawals has newestTimestamp as of the withdrawal of a multihash, by its hash.
	// The signer's calls for other content may be in flight then, and must not fail.
	withdrawals map[uint64]int64
	// withdrawalTimestamp is the highest value in withdrawals.
	withdrawalTimestamp int64
}

// savedOrder is what a restart keeps. While the process runs, both fields are equal, because a
// withdrawal may follow any call without a save. Only saveAtStop lowers closedTimestamp.
type savedOrder struct {
	newestTimestamp, closedTimestamp int64
}

// Code implements codec.Value.
func (s *savedOrder) Code(c *codec.Codec) {
	version := c.FormatVersions("provide call timestamp", 1, 2)
	if codec.Uint(c, &s.newestTimestamp); version == 1 {
		s.closedTimestamp = s.newestTimestamp
	} else {
		codec.Uint(c, &s.closedTimestamp)
	}
}

// load reads state, which may be nil.
func (o *provideOrder) load(state store.State) error {
	if o.state = state; state == nil {
		return nil
	}
	var saved savedOrder
	err := store.Load(state, &saved)
	o.newestTimestamp, o.appliedTimestamp, o.closedTimestamp = saved.newestTimestamp, saved.newestTimestamp, saved.newestTimestamp
	if err == nil && saved.closedTimestamp < saved.newestTimestamp {
		if err = o.save(o.newestTimestamp); err == nil {
			o.closedTimestamp = saved.closedTimestamp
		}
	}
	return err
}

func (o *provideOrder) save(closedTimestamp int64) error {
	if o.state == nil {
		return nil
	}
	if err := o.state.SaveState(codec.Encode(&savedOrder{o.newestTimestamp, closedTimestamp})); err != nil {
		return fmt.Errorf("save the Timestamp of the latest provide call: %w", err)
	}
	return nil
}

// saveAtStop lets the next process admit the calls that were signed before the newest one but have
// waited for it, unless a withdrawal followed them.
func (o *provideOrder) saveAtStop() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if closedTimestamp := max(o.closedTimestamp, o.withdrawalTimestamp); closedTimestamp < o.newestTimestamp {
		return o.save(closedTimestamp)
	}
	return nil
}

// noteWithdrawal removes multihashes from every call that is no newer than those admitted so far.
func (o *provideOrder) noteWithdrawal(multihashes [][]byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.closedTimestamp == o.newestTimestamp {
		return
	}
	if len(o.withdrawals)+len(multihashes) > maxWithdrawalCount {
		o.closedTimestamp, o.withdrawals = o.newestTimestamp, nil
		return
	}
	if o.withdrawalTimestamp = o.newestTimestamp; o.withdrawals == nil {
		o.withdrawals = map[uint64]int64{}
	}
	for _, multihash := range multihashes {
		o.withdrawals[maphash.Bytes(withdrawalSeed, multihash)] = o.newestTimestamp
	}
}

// WithdrawProvided withdraws multihashes, so that no replay of an earlier provide call restores them.
func (s *HTTPServer) WithdrawProvided(ctx context.Context, multihashes [][]byte) (int, error) {
	return s.api.provideOrder.wrapWithdrawal(s.api.peer.Withdraw)(ctx, multihashes)
}

// GetProvideCallTimestamp returns the Timestamp of the last provide call that has set the addresses, or 0.
func (s *HTTPServer) GetProvideCallTimestamp() int64 {
	s.api.provideOrder.mutex.Lock()
	defer s.api.provideOrder.mutex.Unlock()
	return s.api.provideOrder.appliedTimestamp
}

// wrapWithdrawal returns withdraw with the calls of noteWithdrawal that it needs.
func (o *provideOrder) wrapWithdrawal(withdraw func(context.Context, [][]byte) (int, error)) func(context.Context, [][]byte) (int, error) {
	return func(ctx context.Context, multihashes [][]byte) (int, error) {
		o.noteWithdrawal(multihashes)
		// A call that is first admitted during the withdrawal may precede it in the catalog.
		defer o.noteWithdrawal(multihashes)
		return withdraw(ctx, multihashes)
	}
}

// isOverridden reports whether a withdrawal of multihash has followed a call with timestamp. It needs the mutex.
func (o *provideOrder) isOverridden(timestamp int64, multihash []byte) bool {
	return timestamp <= o.withdrawals[maphash.Bytes(withdrawalSeed, multihash)]
}

// admit runs setAddresses unless it has succeeded for timestamp or a later one. An older
// call is admitted without it, because a signer's concurrent calls arrive in any order.
// Every admitted call runs startProvide, with the multihashes that were not withdrawn
// since, before noteWithdrawal can return. So startProvide must not wait for the network.
// The caller must have checked timestamp against maxProvideCallAge.
func (o *provideOrder) admit(timestamp int64, multihashes [][]byte, setAddresses func() error, startProvide func([][]byte) error) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	maxSpread := 2 * maxProvideCallAge.Milliseconds()
	if o.newestTimestamp-timestamp > maxSpread {
		o.newestTimestamp, o.appliedTimestamp, o.closedTimestamp, o.withdrawalTimestamp, o.withdrawals = 0, 0, 0, 0, nil // this peer's clock was set back
	}
	if o.withdrawals != nil && timestamp-o.withdrawalTimestamp > maxSpread {
		o.closedTimestamp, o.withdrawals = o.withdrawalTimestamp, nil
	}
	remaining := slices.DeleteFunc(slices.Clone(multihashes), func(multihash []byte) bool { return o.isOverridden(timestamp, multihash) })
	if timestamp <= o.closedTimestamp || len(remaining) == 0 && len(multihashes) > 0 {
		return newError(http.StatusForbidden, "Timestamp is %d, no later than that of a call before the latest crash or the withdrawal of these keys; sign the call again", timestamp)
	}
	if timestamp <= o.appliedTimestamp {
		return startProvide(remaining)
	}
	o.newestTimestamp = max(o.newestTimestamp, timestamp)
	if err := o.save(o.newestTimestamp); err != nil {
		return err
	}
	if err := setAddresses(); err != nil {
		return err
	}
	o.appliedTimestamp = timestamp
	return startProvide(remaining)
}
