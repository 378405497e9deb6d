package httpapi

import (
	"crypto/subtle"
	"net/http"
	"strings"
)

// requireAdmin admits only a caller with a token. Neither the source address nor
// the headers identify a local program, since a proxy on this host can send the same.
func (a *api) requireAdmin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := a.authorizeAdmin(r); err != nil {
			w.Header().Set("WWW-Authenticate", "Bearer")
			writeError(w, err)
			return
		}
		if !a.adminLock.TryRLock() {
			writeError(w, newError(http.StatusServiceUnavailable, "the process is stopping"))
			return
		}
		defer a.adminLock.RUnlock()
		next.ServeHTTP(w, r)
	})
}

func (a *api) authorizeAdmin(r *http.Request) error {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return newError(http.StatusForbidden, `write and admin endpoints need the API token: pass --api-token-file, or send "Authorization: Bearer TOKEN" with the content of api.token in the data directory`)
	}
	if !isEqualToken(token, a.config.Token) && !isEqualToken(token, a.config.getLocalToken()) {
		return newError(http.StatusUnauthorized, "the Authorization header does not have the API token of this process")
	}
	return nil
}

func isEqualToken(actual, expected string) bool {
	return expected != "" && subtle.ConstantTimeCompare([]byte(actual), []byte(expected)) == 1
}
