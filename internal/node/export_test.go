package node

import (
	"context"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
)

// CallFromAddedLoop sends request to the node from its first added loop.
func (n *Node) CallFromAddedLoop(ctx context.Context, request wire.Message, timeout time.Duration) (wire.Message, error) {
	added := n.readers.getAddedReaders()[0].process
	return await(ctx, added, func(done func(wire.Message, error)) func() {
		return added.host.Call(n.endpoint, request, host.CallOptions{Timeout: timeout}, done)
	})
}

// AddPendingLookups makes the node count that many more lookups as pending.
func (n *Node) AddPendingLookups(count int) {
	n.readers.mutex.Lock()
	defer n.readers.mutex.Unlock()
	n.readers.pendingCount += count
}

// RequiresForwardSecrecy returns that parameter of the live configuration.
func (n *Node) RequiresForwardSecrecy() bool {
	result := make(chan bool)
	n.loop.Post(func() { result <- n.live.RequireForwardSecrecy })
	return <-result
}

// BlockLoop occupies the node's own loop until release is called.
func (n *Node) BlockLoop() (release func()) {
	blocked, released := make(chan struct{}), make(chan struct{})
	n.loop.Post(func() {
		close(blocked)
		<-released
	})
	<-blocked
	return func() { close(released) }
}

// GetAddedReaderCount returns the number of loops that the lookup rate has started.
func (n *Node) GetAddedReaderCount() int { return len(n.readers.getAddedReaders()) }

// BackdateAddressLoss adds age to the time for which reports have lacked an address.
func (n *Node) BackdateAddressLoss(age time.Duration) {
	n.reportedAddresses.mutex.Lock()
	defer n.reportedAddresses.mutex.Unlock()
	for address, lossTime := range n.reportedAddresses.lossTimes {
		n.reportedAddresses.lossTimes[address] = lossTime.Add(-age)
	}
}

// GetReportedAddresses returns the addresses for the next leases.
func (n *Node) GetReportedAddresses() (addresses []string) {
	n.reportedAddresses.mutex.Lock()
	defer n.reportedAddresses.mutex.Unlock()
	for _, address := range listRoutable(n.reportedAddresses.list) {
		addresses = append(addresses, address.String())
	}
	return addresses
}

// PassStreamedResult returns what the onResult of a FindStream gets once it is the turn of item.
func (n *Node) PassStreamedResult(ctx context.Context, item StreamedResult) (passed StreamedResult, err error) {
	s := &findStream{node: n, options: lookup.Options{Timeout: time.Minute}, onResult: func(result StreamedResult) { passed = result }}
	err = s.passResult(ctx, &item)
	return passed, err
}
