package kubo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
)

// followIdentity checks Kubo's peer id, reports its addresses, and returns its configuration.
func (c *Connector) followIdentity(ctx context.Context) (settings rpcValue, err error) {
	node, err := c.rpc.fetchValue(ctx, "id", nil)
	if err != nil {
		return settings, err
	}
	self := c.peer.Endpoint().ID.String()
	if node.ID != self {
		return settings, fmt.Errorf("its peer id is %.120q, expected this peer's id %s; create this peer with `wayfern init --identity` and Kubo's config file", node.ID, self)
	}
	if settings, err = c.rpc.fetchValue(ctx, "config/show", nil); err != nil {
		return settings, err
	}
	// A later provide call prevails until the addresses change. Otherwise two lists
	// that differ would replace each other, and each time renew every record.
	addresses, callTimestamp := selectAddresses(node, settings), c.calls.GetProvideCallTimestamp()
	if !slices.EqualFunc(addresses, c.addresses, multiaddr.Multiaddr.Equal) {
		c.addresses, c.callTimestamp = addresses, callTimestamp
	}
	if callTimestamp == c.callTimestamp || !c.peer.HasContentAddress() {
		err = c.peer.ReportProviderAddresses(ctx, addresses)
	}
	if err == nil && !c.peer.HasContentAddress() {
		err = errors.New("it has no usable address; run its daemon online, or set provider_addresses")
	}
	return settings, err
}

// selectAddresses returns the addresses of Kubo's provide calls, sorted. Those
// omit the private addresses of a node with public ones, unless its configuration names them.
func selectAddresses(node, settings rpcValue) []multiaddr.Multiaddr {
	var texts []string
	var configured struct{ Announce, AppendAnnounce []string }
	_, _ = json.Unmarshal(node.Addresses, &texts), json.Unmarshal(settings.Addresses, &configured) // an error leaves no address
	addresses, named := parseAddresses(texts, node.ID), parseAddresses(slices.Concat(configured.Announce, configured.AppendAnnounce), node.ID)
	if slices.ContainsFunc(addresses, func(address multiaddr.Multiaddr) bool {
		return manet.IsPublicAddr(address) && !multiaddr.Contains(named, address)
	}) {
		addresses = slices.DeleteFunc(addresses, func(address multiaddr.Multiaddr) bool {
			return !manet.IsPublicAddr(address) && !multiaddr.Contains(named, address)
		})
	}
	slices.SortFunc(addresses, multiaddr.Multiaddr.Compare)
	return addresses
}

func parseAddresses(texts []string, peerID string) (addresses []multiaddr.Multiaddr) {
	for _, text := range texts {
		// A newer node may have transports that this version cannot encode.
		if address, err := multiaddr.NewMultiaddr(strings.TrimSuffix(text, "/p2p/"+peerID)); err == nil {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
