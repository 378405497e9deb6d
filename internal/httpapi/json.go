package httpapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/wayfern/wayfern/internal/contentid"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	jsonType   = "application/json"
	ndjsonType = "application/x-ndjson"
	// maxRequestSize admits MaxCIDCount of the longest CIDs in base32.
	maxRequestSize = 8 << 20
	// maxTimeout bounds how long one request occupies the process.
	maxTimeout = time.Hour
)

// jsonHandler responds with its result as JSON, or with its error.
type jsonHandler func(*http.Request) (any, error)

// ServeHTTP implements http.Handler.
func (handle jsonHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	r.Body = http.MaxBytesReader(w, r.Body, maxRequestSize)
	result, err := handle(r)
	if err != nil {
		writeError(w, err)
		return
	}
	w.Header().Set("Cache-Control", "no-store")
	writeJSON(w, http.StatusOK, result)
}

func writeJSON(w http.ResponseWriter, statusCode int, body any) {
	w.Header().Set("Content-Type", jsonType)
	extendWriteDeadline(w)
	w.WriteHeader(statusCode)
	_ = json.NewEncoder(w).Encode(body) // fails only if the caller has disconnected
}

func newError(statusCode int, format string, arguments ...any) *Error {
	return &Error{StatusCode: statusCode, Message: fmt.Sprintf(format, arguments...)}
}

func newErrorHandler(statusCode int, message string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		writeError(w, &Error{StatusCode: statusCode, Message: message})
	})
}

func writeError(w http.ResponseWriter, err error) {
	w.Header().Set("Cache-Control", "no-store")
	writeJSON(w, getStatusCode(err), Error{Message: err.Error()})
}

// getStatusCode treats an error as temporary unless it is known not to be.
func getStatusCode(err error) int {
	if known, isKnown := errors.AsType[*Error](err); isKnown {
		return known.StatusCode
	}
	if errors.Is(err, contentid.ErrInvalid) {
		return http.StatusUnprocessableEntity
	}
	if failure, isFailure := errors.AsType[*wire.Failure](err); isFailure {
		switch failure.Reason {
		case wire.FailureForbidden:
			return http.StatusForbidden
		case wire.FailureUnsupported:
			return http.StatusNotImplemented
		case wire.FailureInvalid, wire.FailureRefused:
			return http.StatusConflict
		}
	}
	return http.StatusServiceUnavailable
}

// decodeBody decodes one JSON value. An empty body is the zero value.
func decodeBody[T any](r *http.Request) (body T, err error) {
	decoder := json.NewDecoder(r.Body)
	decoder.DisallowUnknownFields()
	if err = decoder.Decode(&body); err == nil {
		if _, err = decoder.Token(); err == nil {
			err = errors.New("data follows the first JSON value")
		}
	}
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return body, newError(http.StatusRequestEntityTooLarge, "the request body exceeds %d bytes", maxRequestSize)
	}
	if !errors.Is(err, io.EOF) {
		return body, newError(http.StatusBadRequest, "invalid request body: %v", err)
	}
	return body, nil
}

// parseTimeout returns the query parameter "timeout", or defaultTimeout.
func parseTimeout(r *http.Request, defaultTimeout time.Duration) (time.Duration, error) {
	text := r.URL.Query().Get("timeout")
	if text == "" {
		return defaultTimeout, nil
	}
	timeout, err := time.ParseDuration(text)
	if err != nil || timeout <= 0 || timeout > maxTimeout {
		return 0, newError(http.StatusBadRequest, `timeout is %q, expected a positive duration such as "10s", at most %s`, text, maxTimeout)
	}
	return timeout, nil
}
