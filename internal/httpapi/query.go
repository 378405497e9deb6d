package httpapi

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// queryParameters has the parameters of the routes under /api/v1, besides "timeout", which all accept.
var queryParameters = map[string][]string{
	"GET " + findPath + "{cid...}": {"trace"},
	"GET " + serversPath:           {"state", "old", "prefix", "after", "limit"},
	"POST " + verifyPath:           {"sample", "min_holders"},
	"POST " + withdrawPath:         {"at_expiry"},
	"PUT " + providedPath:          {"is_complete"},
	"GET " + groupPath:             {"name"},
	"POST " + groupPath:            {"name"},
	"PUT " + groupPath:             {"name", "is_complete"},
	"DELETE " + groupPath:          {"name", "at_expiry"},
	"POST " + groupWithdrawPath:    {"name", "at_expiry"},
}

// requireKnownQuery refuses a request to /api/v1 whose query the route pattern would ignore in part.
func requireKnownQuery(pattern string, next http.Handler) http.Handler {
	if !strings.Contains(pattern, "/api/v1/") {
		return next
	}
	knownNames := append(slices.Clone(queryParameters[pattern]), "timeout")
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := validateQuery(r, knownNames); err != nil {
			writeError(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func validateQuery(r *http.Request, knownNames []string) error {
	if r.URL.RawQuery == "" {
		return nil
	}
	query, err := url.ParseQuery(r.URL.RawQuery) // URL.Query drops a malformed parameter silently
	if err != nil {
		return newError(http.StatusBadRequest, "the query is invalid, expected percent-encoded parameters: %v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if !slices.Contains(knownNames, name) {
			return newError(http.StatusBadRequest, "the query parameter %.40q is unknown, expected only %s for this request", name, strings.Join(knownNames, ", "))
		}
		if count := len(query[name]); count > 1 && name != "state" {
			return newError(http.StatusBadRequest, "the query has %s %d times, expected at most once", name, count)
		}
	}
	_, err = parseTimeout(r, 0)
	return err
}

// parseBoolean returns the query parameter name, or defaultValue.
func parseBoolean(r *http.Request, name string, defaultValue bool) (bool, error) {
	query := r.URL.Query()
	if !query.Has(name) {
		return defaultValue, nil
	}
	if text := query.Get(name); text != "true" && text != "false" {
		return false, newError(http.StatusBadRequest, "%s is %.40q, expected true or false", name, text)
	}
	return query.Get(name) == "true", nil
}
