package eventloop

import (
	"cmp"
	"net/netip"
	"sync"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport"
)

// otherFamilyTransport makes the calls to the IP version that an outbound socket with a
// specific address cannot reach. It opens its socket at the first such call.
type otherFamilyTransport struct {
	// config.Listen is invalid if the outbound socket takes all calls.
	config transport.Config

	mutex  sync.Mutex
	opened *transport.Transport
}

// configure takes the configuration of the outbound socket. A process on loopback stays there.
func (o *otherFamilyTransport) configure(config transport.Config) {
	ip := config.Listen.Addr().Unmap()
	if config.Conn != nil || ip.IsUnspecified() {
		return
	}
	other, loopback := netip.IPv4Unspecified(), netip.AddrFrom4([4]byte{127, 0, 0, 1})
	if ip.Is4() {
		other, loopback = netip.IPv6Unspecified(), netip.IPv6Loopback()
	}
	if ip.IsLoopback() {
		other = loopback
	}
	o.config, o.config.Listen = config, netip.AddrPortFrom(other, 0)
}

// getOpened returns nil before the first call.
func (o *otherFamilyTransport) getOpened() *transport.Transport {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.opened
}

// selectTransport returns the transport for calls to address. On a host without that IP version it returns
// the outbound one, whose calls then time out with their write error, and can be relayed.
func (l *Loop) selectTransport(address netip.AddrPort) *transport.Transport {
	o := &l.otherFamily
	if !o.config.Listen.IsValid() || !address.IsValid() || address.Addr().Unmap().Is4() != o.config.Listen.Addr().Is4() {
		return l.outbound
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.opened == nil {
		o.opened, _ = transport.Open(o.config) // the next call tries again
	}
	return cmp.Or(o.opened, l.outbound)
}

// Call implements Driver.
func (d systemDriver) Call(to identity.Endpoint, payload []byte, options transport.CallOptions, done func([]byte, error)) (cancel func(), err error) {
	selected := d.loop.selectTransport(to.Address)
	if selected != d.loop.outbound {
		options.Batch = nil // a batch belongs to one transport
	}
	return selected.Call(to, payload, options, done)
}
