package httpapi

import (
	"fmt"
	"net/http"
	"sync"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/store"
)

// provideOrder keeps a replayed provide call from undoing a later call or a
// withdrawal. It compares only the signer's timestamps, so clock skew is harmless.
type provideOrder struct {
	mutex sync.Mutex
	// state has newestTimestamp. It is nil if nothing outlasts the process.
	state store.State
	// newestTimestamp is the highest Timestamp of an admitted call.
	newestTimestamp int64
	// closedTimestamp was newestTimestamp at the start or the latest withdrawal.
	closedTimestamp int64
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
	defer o.close()
	return store.Load(state, o)
}

// close refuses every call that is no newer than those admitted so far.
func (o *provideOrder) close() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.closedTimestamp = o.newestTimestamp
}

// admit runs setAddresses if timestamp is the highest so far. An older call is
// admitted without it, because a signer's concurrent calls arrive in any order.
// Every admitted call runs startProvide before close can return, so startProvide
// must not wait for the network.
// The caller must have checked timestamp against maxProvideCallAge.
func (o *provideOrder) admit(timestamp int64, setAddresses, startProvide func() error) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.newestTimestamp-timestamp > 2*maxProvideCallAge.Milliseconds() {
		o.newestTimestamp, o.closedTimestamp = 0, 0 // this peer's clock was set back
	}
	if timestamp <= o.closedTimestamp {
		return newError(http.StatusForbidden, "Timestamp is %d, expected more than %d, that of a call before the latest withdrawal or restart; sign the call again", timestamp, o.closedTimestamp)
	}
	if timestamp <= o.newestTimestamp {
		return startProvide()
	}
	if o.newestTimestamp = timestamp; o.state != nil {
		if err := o.state.SaveState(codec.Encode(o)); err != nil {
			return fmt.Errorf("save the Timestamp of the provide call: %w", err)
		}
	}
	if err := setAddresses(); err != nil {
		return err
	}
	return startProvide()
}
