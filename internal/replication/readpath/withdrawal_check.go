package readpath

import (
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/wire"
)

// CheckWithdrawals sends the stored withdrawals that cover the claims of request. It does not wait for the index.
func (h *ReadHandler) CheckWithdrawals(request *wire.WithdrawalCheck, send func(wire.Message)) {
	if send = replica.Admit(&h.ReadLoad, 1, maxReadLoad, send); send == nil {
		return
	}
	reply := &wire.WithdrawalCheckReply{}
	var err error
	h.Router.Offload(func() { reply.Withdrawals, err = h.Records.FindWithdrawals(request.Claims, len(request.Claims)) }, func() {
		if err != nil {
			send(h.NewStoreFailure(err))
		} else {
			send(reply)
		}
	})
}
