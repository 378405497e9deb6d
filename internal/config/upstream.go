package config

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
)

// ParseUpstreamRouters returns the base URLs of UpstreamRouters. Its errors omit the values, which may have passwords.
func (p Peer) ParseUpstreamRouters() (baseURLs []*url.URL, err error) {
	if len(p.UpstreamRouters) > 0 && p.Role == RoleCoordinator {
		return nil, errors.New("upstream_routers is set, expected it only on a client or a server")
	}
	if len(p.UpstreamRouters) > 0 && p.UpstreamTimeout <= 0 {
		return nil, errors.New(`upstream_timeout is not positive, expected a duration such as "30s"`)
	}
	for index, text := range p.UpstreamRouters {
		// A client adds this path itself, and would read the 404 for a repeated one as an empty list.
		parsed, err := url.Parse(strings.TrimSuffix(strings.TrimRight(strings.TrimSpace(text), "/"), "/routing/v1"))
		if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" || strings.ContainsAny(text, "?#") || strings.Contains(parsed.Path, "/routing/v1") {
			return nil, fmt.Errorf(`upstream_routers[%d] is invalid, expected a base URL such as "https://router.example"`, index)
		}
		baseURLs = append(baseURLs, parsed)
	}
	return baseURLs, nil
}
