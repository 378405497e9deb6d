// Package statuspage is the status page of a process: static files that are
// embedded in the binary, and the endpoints that only they use.
package statuspage

import (
	"context"
	"embed"
	"net/http"
	"time"

	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/survey"
)

const (
	// contentSecurityPolicy allows no other origin, no inline code and no HTML
	// from strings, so that a peer's text cannot become markup.
	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
	// surveyTimeout allows for trying every coordinator.
	surveyTimeout = 45 * time.Second
)

//go:embed assets
var assets embed.FS

// Config is what a page is made of.
type Config struct {
	// SurveyKeyspaces must limit how often it causes traffic.
	SurveyKeyspaces func(context.Context) (survey.Result, error)
	Recorder        *Recorder
	// Panel, if not nil, replaces assets/panel.js, which knows only the policy.
	Panel []byte
}

// NewRoutes returns handlers by http.ServeMux pattern. They change nothing.
func NewRoutes(config Config) map[string]http.Handler {
	return map[string]http.Handler{
		"GET /{$}":             http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { config.serveFile(w, r, "page.html") }),
		"GET /status/{name}":   http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { config.serveFile(w, r, r.PathValue("name")) }),
		"GET /api/v1/activity": httpapi.NewJSONHandler(func(*http.Request) (any, error) { return config.Recorder.GetActivity() }),
		"GET " + httpapi.SurveyPath: httpapi.NewJSONHandler(func(r *http.Request) (any, error) {
			ctx, cancel := context.WithTimeout(r.Context(), surveyTimeout)
			defer cancel()
			return config.SurveyKeyspaces(ctx)
		}),
	}
}

func (c Config) serveFile(w http.ResponseWriter, r *http.Request, name string) {
	w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-cache")
	if name == "panel.js" && c.Panel != nil {
		w.Header().Set("Content-Type", "text/javascript; charset=utf-8")
		_, _ = w.Write(c.Panel) // fails only if the caller has disconnected
		return
	}
	http.ServeFileFS(w, r, assets, "assets/"+name)
}
