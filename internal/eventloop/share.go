package eventloop

import (
	"net/netip"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/transport"
)

// shareKey names the subnet of a caller. As in rateKey, addresses that may be forged
// count apart. The zero value stands for loopback callers, which have no share.
type shareKey struct {
	subnet                 netip.Prefix
	isValidated, isRelayed bool
}

func getShareKey(request *transport.Request) shareKey {
	if address := request.From.Address.Addr(); !request.IsLocal && !address.IsLoopback() {
		return shareKey{census.GetSubnet(address), request.IsAddressValidated, request.IsRelayed}
	}
	return shareKey{}
}

// share is the pending requests of one subnet in one lane.
type share struct{ count, bytes int }

// isWithinShare reports whether the caller's subnet would still leave free as much of the
// lane as it takes. So one subnet gets at most half, and a second at most half of the rest.
func (n *lane) isWithinShare(request *transport.Request) bool {
	key, size := getShareKey(request), len(request.Payload)
	used := n.shares[key]
	return key == shareKey{} ||
		used.count+1 <= n.maxPendingCount-n.pendingCount-1 && used.bytes+size <= maxPendingRequestBytes-n.pendingBytes-size
}

// addPending counts requests as queued or unanswered, or with negative values as ended.
func (n *lane) addPending(key shareKey, count, bytes int) {
	n.pendingCount, n.pendingBytes = n.pendingCount+count, n.pendingBytes+bytes
	if key == (shareKey{}) {
		return
	}
	if n.shares == nil {
		n.shares = map[shareKey]share{}
	}
	if used := n.shares[key]; used.count+count == 0 {
		delete(n.shares, key)
	} else {
		n.shares[key] = share{used.count + count, used.bytes + bytes}
	}
}
