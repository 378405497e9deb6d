package httpapi

import (
	"bytes"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// refusalWarningDuration exceeds the 22 hours after which Kubo repeats its calls.
	refusalWarningDuration = 24 * time.Hour
	refusalLogInterval     = time.Minute
)

// refusalLog makes one kind of refused call visible to the operator, since Kubo discards the errors.
type refusalLog struct {
	counter prometheus.Counter
	logger  *slog.Logger

	mutex                sync.Mutex
	warning              string
	refusalTime, logTime time.Time
}

// initRefusalLogs must run before the first request to a peer.
func (a *api) initRefusalLogs() {
	counters := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "wayfern_refused_routing_calls_total", Help: "Provide calls that failed, and publications of this peer's own IPNS name, by kind.",
	}, []string{"kind"})
	a.process.Registry().MustRegister(counters)
	a.provideRefusals = refusalLog{counter: counters.WithLabelValues("provide"), logger: a.config.Logger}
	a.ipnsRefusals = refusalLog{counter: counters.WithLabelValues("ipns"), logger: a.config.Logger}
}

func (l *refusalLog) recordRefusal(warning string) {
	l.counter.Inc()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.warning, l.refusalTime = warning, time.Now(); l.refusalTime.Sub(l.logTime) >= refusalLogInterval {
		l.logTime = l.refusalTime
		l.logger.Warn("refused a call of an IPFS node", "detail", warning)
	}
}

func (l *refusalLog) clearWarning() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.warning = ""
}

// getWarning returns the latest refusal, or "" if there is no recent one.
func (l *refusalLog) getWarning() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.refusalTime) > refusalWarningDuration {
		return ""
	}
	return l.warning
}

// recordProvideCall quotes the reason only for 403, since other errors can contain the request's CIDs.
func (a *api) recordProvideCall(r *http.Request, err error) {
	switch {
	case err == nil:
		a.provideRefusals.clearWarning()
	case r.Context().Err() != nil: // the caller has disconnected
	case getStatusCode(err) == http.StatusForbidden:
		a.provideRefusals.recordRefusal("a provide call was refused: " + err.Error())
	default:
		a.provideRefusals.recordRefusal("a provide call failed: " + http.StatusText(getStatusCode(err)))
	}
}

// recordIPNSCall notes a request that publishes the name of the IPFS node with this peer's identity.
func (a *api) recordIPNSCall(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		a.recordIPNSResult(r, errors.New("Wayfern stores none; set upstream_routers, or give put-ipns and get-ipns a DHT router in Kubo's configuration")) //nolint:staticcheck // a name
		next.ServeHTTP(w, r)
	})
}

func (a *api) recordIPNSResult(r *http.Request, err error) {
	switch key, nameErr := parsePeerKey(r.PathValue("name")); {
	case nameErr != nil || a.peer == nil || !bytes.Equal(key, a.peer.Endpoint().ID.Multihash()):
	case err == nil:
		a.ipnsRefusals.clearWarning()
	case getStatusCode(err) != http.StatusBadRequest: // anybody can send an invalid record
		a.ipnsRefusals.recordRefusal("an IPNS record was not published: " + err.Error())
	}
}
