package httpapi

import (
	"crypto/subtle"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// requireAdmin admits a caller with the token, and a program on this host other
// than a web browser. Browsers never attach a bearer token on their own.
func (a *api) requireAdmin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := a.authorizeAdmin(r); err != nil {
			w.Header().Set("WWW-Authenticate", "Bearer")
			writeError(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (a *api) authorizeAdmin(r *http.Request) error {
	if authorization := r.Header.Get("Authorization"); authorization != "" {
		scheme, token, _ := strings.Cut(authorization, " ")
		if a.config.Token == "" || !strings.EqualFold(scheme, "Bearer") || subtle.ConstantTimeCompare([]byte(token), []byte(a.config.Token)) != 1 {
			return newError(http.StatusUnauthorized, "the Authorization header does not have the API token of this process")
		}
		return nil
	}
	reason := getRefusalReason(r)
	if a.config.IsTokenRequired {
		reason = "every caller"
	}
	if reason != "" {
		return newError(http.StatusForbidden, "without the API token, write and admin endpoints refuse %s", reason)
	}
	return nil
}

func getRefusalReason(r *http.Request) string {
	localAddress, _ := r.Context().Value(http.LocalAddrContextKey).(net.Addr)
	switch {
	case !isSameHost(r.RemoteAddr, localAddress):
		return "callers from other hosts"
	// A minimal nginx proxy_pass adds no header, and may differ only by HTTP/1.0.
	case hasAnyHeader(r, "Forwarded", "X-Forwarded-For", "X-Real-Ip", "Via") || !r.ProtoAtLeast(1, 1):
		return "requests through a proxy"
	// Stricter than http.CrossOriginProtection, which admits same-origin pages and
	// every GET. A GET to an address such as 0.0.0.0 has none of the first two
	// headers, and a page can suppress the third.
	case hasAnyHeader(r, "Origin", "Sec-Fetch-Site", "Referer") || strings.HasPrefix(r.UserAgent(), "Mozilla/"):
		return "requests from a web browser"
	case !isLiteralHost(r.Host):
		return "a Host header other than localhost or an IP address, since DNS rebinding can point any name here"
	}
	return ""
}

// isSameHost also admits a connection from the address that it arrived at,
// which is how a local program reaches an API that is not bound to loopback.
func isSameHost(remoteAddress string, localAddress net.Addr) bool {
	remote, err := netip.ParseAddrPort(remoteAddress)
	if err != nil {
		return false
	}
	local, isTCP := localAddress.(*net.TCPAddr)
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
