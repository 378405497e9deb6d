package simulation

import "time"

// StartWithClockOffset is Start with a wall clock that is offset ahead from the beginning.
func (n *Node) StartWithClockOffset(offset time.Duration) {
	n.Host = n.cluster.AddHost(n.Endpoint)
	n.Host.SetClockOffset(offset)
	n.Host.SetHandler(n.startOnHost(n.Host, n.cluster.Logger))
}
