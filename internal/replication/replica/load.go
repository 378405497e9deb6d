package replica

import "github.com/wayfern/wayfern/internal/wire"

// Admit adds cost to load until the returned function has sent the reply. Beyond
// maxLoad it refuses the request and returns nil. A maxLoad is about half a second of work:
// further requests would all time out, be sent again, and keep catch-up waiting behind them.
func Admit(load *int, cost, maxLoad int, send func(wire.Message)) func(wire.Message) {
	if *load >= maxLoad {
		send(wire.NewFailure(wire.FailureBusy, "the server is overloaded"))
		return nil
	}
	*load += cost
	return func(reply wire.Message) {
		*load -= cost
		send(reply)
	}
}
