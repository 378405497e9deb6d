package httpapi

import (
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// requireLocal admits only programs on this host, other than web browsers.
func requireLocal(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if reason := getRefusalReason(r); reason != "" {
			writeError(w, newError(http.StatusForbidden, "write and admin endpoints refuse %s", reason))
			return
		}
		next.ServeHTTP(w, r)
	})
}

func getRefusalReason(r *http.Request) string {
	switch {
	case !isFromThisHost(r):
		return "callers from other hosts"
	case hasAnyHeader(r, "Forwarded", "X-Forwarded-For", "X-Real-Ip", "Via"):
		return "requests through a proxy"
	// Stricter than http.CrossOriginProtection, which admits same-origin pages.
	case hasAnyHeader(r, "Origin", "Sec-Fetch-Site"):
		return "requests from a web browser"
	case !isLiteralHost(r.Host):
		return "a Host header other than localhost or an IP address, since DNS rebinding can point any name here"
	}
	return ""
}

// isFromThisHost also admits a connection from the address that it arrived at,
// which is how a local program reaches an API that is not bound to loopback.
func isFromThisHost(r *http.Request) bool {
	remote, err := netip.ParseAddrPort(r.RemoteAddr)
	if err != nil {
		return false
	}
	local, isTCP := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	remoteIP := remote.Addr().Unmap()
	return remoteIP.IsLoopback() || isTCP && remoteIP == local.AddrPort().Addr().Unmap()
}

func hasAnyHeader(r *http.Request, names ...string) bool {
	for _, name := range names {
		if len(r.Header.Values(name)) > 0 {
			return true
		}
	}
	return false
}

func isLiteralHost(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	_, err := netip.ParseAddr(name)
	return err == nil || strings.EqualFold(name, "localhost")
}
