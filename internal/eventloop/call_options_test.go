package eventloop

import (
	"sync/atomic"
	"testing"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
)

func TestCallOptionsHaveTheResentSizeOfAStore(t *testing.T) {
	var resentSize atomic.Int64
	if NewCallOptions(&wire.Store{ResentSize: &resentSize}, host.CallOptions{Timeout: testTimeout}).ResentSize != &resentSize {
		t.Error("the call options lack Store.ResentSize")
	}
}
