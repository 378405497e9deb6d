package eventloop

import (
	"sync/atomic"
	"testing"

	"github.com/wayfern/wayfern/internal/wire"
)

func TestCallOptionsHaveTheResentSizeOfAStore(t *testing.T) {
	var resentSize atomic.Int64
	if NewCallOptions(&wire.Store{ResentSize: &resentSize}, testTimeout).ResentSize != &resentSize {
		t.Error("the call options lack Store.ResentSize")
	}
}
