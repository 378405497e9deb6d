package httpapi

import (
	"net/url"
	"slices"
	"strings"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/lookup"
)

// unknownName selects providers without addresses, or without transfer protocols.
const unknownName = "unknown"

// nonPortableProtocols have a text form that the JavaScript multiaddr library rejects.
// Helia drops a whole record if one of its addresses has such a protocol.
var nonPortableProtocols = map[string]bool{"unix": true, "plaintextv2": true}

// recordFilter is the parameters filter-addrs and filter-protocols of IPIP-484.
type recordFilter struct {
	// hasAddressFilter is set if filter-addrs has an element.
	hasAddressFilter bool
	// included and excluded are multiaddr protocol names. included is nil if
	// every address passes that excluded does not match.
	included, excluded map[string]bool
	// protocols is the transfer protocols that pass, or empty if all do. Wayfern's records name none.
	protocols []string
}

func parseFilter(query url.Values) (filter recordFilter) {
	filter.protocols = splitNames(query["filter-protocols"])
	for _, element := range splitNames(query["filter-addrs"]) {
		filter.hasAddressFilter = true
		names := &filter.included
		name, isNegative := strings.CutPrefix(element, "!")
		if isNegative {
			names = &filter.excluded
		}
		if *names == nil {
			*names = map[string]bool{}
		}
		(*names)[name] = true
	}
	return filter
}

// splitNames returns the elements of comma-separated lists, in lower case.
func splitNames(lists []string) (names []string) {
	for _, list := range lists {
		names = append(names, strings.FieldsFunc(strings.ToLower(list), func(r rune) bool { return r == ',' || r == ' ' })...)
	}
	return names
}

// allowsProtocols reports whether a record with these transfer protocols passes.
func (f *recordFilter) allowsProtocols(protocols []string) bool {
	if len(protocols) == 0 {
		protocols = []string{unknownName}
	}
	return len(f.protocols) == 0 || slices.ContainsFunc(protocols, func(name string) bool { return slices.Contains(f.protocols, strings.ToLower(name)) })
}

// apply returns provider with only the addresses that pass, and whether it
// belongs in the response.
func (f *recordFilter) apply(provider lookup.Provider, protocols []string) (lookup.Provider, bool) {
	if isAllowed := f.allowsProtocols(protocols); !isAllowed || !f.hasAddressFilter {
		return provider, isAllowed
	}
	if len(provider.Addresses) == 0 {
		return provider, f.included[unknownName]
	}
	provider.Addresses = slices.DeleteFunc(f.removeNonPortableAddresses(provider).Addresses, func(encoded []byte) bool {
		address := multiaddr.Cast(encoded)
		// A /dnsaddr address may resolve to any transport.
		return hasProtocol(address, f.excluded) || f.included != nil && !hasProtocol(address, f.included) && address[0].Code() != multiaddr.P_DNSADDR
	})
	return provider, len(provider.Addresses) > 0
}

// removeNonPortableAddresses removes each address with one of nonPortableProtocols that filter-addrs does not name.
func (f *recordFilter) removeNonPortableAddresses(provider lookup.Provider) lookup.Provider {
	provider.Addresses = slices.DeleteFunc(slices.Clone(provider.Addresses), func(encoded []byte) bool {
		return slices.ContainsFunc(multiaddr.Cast(encoded), func(component multiaddr.Component) bool {
			name := component.Protocol().Name
			return nonPortableProtocols[name] && !f.included[name]
		})
	})
	return provider
}

func hasProtocol(address multiaddr.Multiaddr, names map[string]bool) bool {
	return slices.ContainsFunc(address, func(component multiaddr.Component) bool { return names[component.Protocol().Name] })
}
