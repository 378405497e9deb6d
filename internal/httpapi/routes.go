package httpapi

import (
	"net/http"
	"slices"
	"strings"
)

// accessClass says who may call a route. The zero value is the strictest.
type accessClass int

const (
	// accessAdmin admits a caller with a token. It is for requests that change or profile the process.
	accessAdmin accessClass = iota
	// accessMonitor admits every caller. It is for status, metrics and health,
	// which stay available when lookups are refused.
	accessMonitor
	// accessLookup admits every caller.
	accessLookup
	// accessSigned admits every caller, because the handler checks a signature.
	accessSigned
	accessClassCount
)

// route is an http.ServeMux pattern with its access class.
type route struct {
	pattern string
	access  accessClass
	handler http.Handler
}

// getRoutes returns every route outside /routing/v1.
func (a *api) getRoutes() []route {
	routes := slices.Concat(a.getStatusRoutes(), a.getGroupRoutes(), []route{
		{"GET " + findPath + "{cid...}", accessLookup, a.requirePeer(jsonHandler(a.find))},
		{"POST " + findListPath, accessAdmin, a.requirePeer(a.limitLists(a.findList))},
		{"POST " + verifyPath, accessAdmin, a.requirePeer(http.HandlerFunc(a.verify))},
		{"POST " + providePath, accessAdmin, a.requirePeer(jsonHandler(a.provide))},
		{"POST " + provideListPath, accessAdmin, a.requirePeer(a.limitLists(a.provideList))},
		{"GET " + providedPath, accessAdmin, a.requirePeer(http.HandlerFunc(a.listProvided))},
		{"PUT " + providedPath, accessAdmin, a.requirePeer(a.limitLists(a.provideList))},
		{"GET " + backupPath, accessAdmin, a.requirePeer(http.HandlerFunc(a.writeBackup))},
		{"POST " + withdrawPath, accessAdmin, a.requirePeer(jsonHandler(a.withdraw))},
		{"POST " + commandPath, accessAdmin, jsonHandler(a.executeCommand)},
		{"POST " + blockersPath, accessAdmin, jsonHandler(a.listBlockers)},
		{"POST " + rebuildPlanPath, accessAdmin, a.requireCoordinator(jsonHandler(a.planRebuild))},
		{"POST " + rebuildPath, accessAdmin, a.requireCoordinator(jsonHandler(a.rebuild))},
		{"POST " + stopPath, accessAdmin, jsonHandler(a.stop)},
		{"POST " + prepareDowngradePath, accessAdmin, a.requirePeer(jsonHandler(a.prepareDowngrade))},
	})
	for pattern, handler := range a.config.Public {
		routes = append(routes, route{pattern, accessMonitor, handler})
	}
	for pattern, handler := range a.config.Admin {
		routes = append(routes, route{pattern, accessAdmin, handler})
	}
	return routes
}

// newMux serves routes behind the checks and limits of their access classes.
func (a *api) newMux(routes []route) *http.ServeMux {
	mux := http.NewServeMux()
	for _, route := range routes {
		handler := a.limitRequests(route.access, requireKnownQuery(route.pattern, route.handler))
		if route.access == accessAdmin {
			handler = a.requireAdmin(handler)
		}
		mux.Handle(route.pattern, handler)
	}
	return mux
}

func (a *api) requirePeer(next http.Handler) http.Handler {
	if a.peer != nil {
		return next
	}
	return newErrorHandler(http.StatusNotImplemented, "a coordinator does not serve this request; use the API of a server or client")
}

// newUnknownPathHandler is the route "/" of mux. It never answers 404, which Delegated
// Routing clients with a wrong base URL would read as proof that there is no provider.
func newUnknownPathHandler(mux *http.ServeMux) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var allowed []string
		for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodPost, http.MethodPut, http.MethodDelete} {
			if _, pattern := mux.Handler(&http.Request{Method: method, Host: r.Host, URL: r.URL}); pattern != "/" {
				allowed = append(allowed, method)
			}
		}
		if len(allowed) > 0 {
			w.Header().Set("Allow", strings.Join(allowed, ", "))
			writeError(w, newError(http.StatusMethodNotAllowed, "the method is %.20s, expected %s", r.Method, strings.Join(allowed, " or ")))
			return
		}
		w.Header().Set("Access-Control-Allow-Origin", "*")
		writeError(w, newError(http.StatusBadRequest, "unknown path, expected one under /routing/v1/ or /api/v1/; give clients the base URL http://HOST:PORT, without a path"))
	})
}
