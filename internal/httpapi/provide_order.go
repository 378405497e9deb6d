package httpapi

import (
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
	// state has newestTimestamp. It is nil if nothing outlasts the process.
	state store.State
	// newestTimestamp is the highest Timestamp of an admitted call.
	newestTimestamp int64
	// appliedTimestamp is the highest Timestamp that was saved and whose addresses were set.
	appliedTimestamp int64
	// closedTimestamp was newestTimestamp at the start, or when withdrawals was last emptied.
	closedTimestamp int64
	// withdrawals has newestTimestamp as of the withdrawal of a multihash, by its hash.
	// The signer's calls for other content may be in flight then, and must not fail.
	withdrawals map[uint64]int64
	// withdrawalTimestamp is the highest value in withdrawals.
	withdrawalTimestamp int64
}

// Code implements codec.Value.
func (o *provideOrder) Code(c *codec.Codec) {
	c.FormatVersion("provide call timestamp", 1)
	codec.Uint(c, &o.newestTimestamp)
}

// load reads state, which may be nil.
func (o *provideOrder) load(state store.State) error {
	if o.state = state; state == nil {
		return nil
	}
	err := store.Load(state, o)
	o.closedTimestamp = o.newestTimestamp
	return err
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
		o.newestTimestamp, o.appliedTimestamp, o.closedTimestamp, o.withdrawals = 0, 0, 0, nil // this peer's clock was set back
	}
	if o.withdrawals != nil && timestamp-o.withdrawalTimestamp > maxSpread {
		o.closedTimestamp, o.withdrawals = o.withdrawalTimestamp, nil
	}
	remaining := slices.DeleteFunc(slices.Clone(multihashes), func(multihash []byte) bool {
		return timestamp <= o.withdrawals[maphash.Bytes(withdrawalSeed, multihash)]
	})
	if timestamp <= o.closedTimestamp || len(remaining) == 0 && len(multihashes) > 0 {
		return newError(http.StatusForbidden, "Timestamp is %d, no later than that of a call before the latest restart or the withdrawal of these keys; sign the call again", timestamp)
	}
	if timestamp <= o.appliedTimestamp {
		return startProvide(remaining)
	}
	if o.newestTimestamp = max(o.newestTimestamp, timestamp); o.state != nil {
		if err := o.state.SaveState(codec.Encode(o)); err != nil {
			return fmt.Errorf("save the Timestamp of the provide call: %w", err)
		}
	}
	if err := setAddresses(); err != nil {
		return err
	}
	o.appliedTimestamp = timestamp
	return startProvide(remaining)
}
