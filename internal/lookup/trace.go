package lookup

import (
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

// RequestStatus is the state of a request when its lookup ended.
type RequestStatus string

// The states of a request.
const (
	// StatusPending means that the lookup ended before the reply arrived.
	StatusPending RequestStatus = "pending"
	// StatusReplied means that the server answered.
	StatusReplied RequestStatus = "replied"
	// StatusFailed means that the call timed out or was refused.
	StatusFailed RequestStatus = "failed"
)

// TracedRequest is one request of a lookup and its reply.
type TracedRequest struct {
	Server   identity.Endpoint `json:"server"`
	Keyspace keyspace.Version  `json:"keyspace"`
	// HopCount is the length of the referral chain to Server, as in Result.
	HopCount int `json:"hop_count"`
	// IsDelegated means that Server made the lookup as a bridge.
	IsDelegated bool `json:"is_delegated"`
	// SendTime counts from the start of the lookup.
	SendTime time.Duration `json:"send_time_ns"`
	// RoundTrip includes retransmissions. It is 0 while the request is pending.
	RoundTrip time.Duration `json:"round_trip_ns"`
	Status    RequestStatus `json:"status"`

	ContactCount int  `json:"contact_count"`
	HasView      bool `json:"has_view"`
	// ClaimCount is the claims returned for the key, valid or not.
	ClaimCount int `json:"claim_count"`
	// ProviderCount is the verified providers that no earlier reply had.
	ProviderCount int `json:"provider_count"`
	// IsAuthoritative means that the reply proves that Server has no other record of the key.
	IsAuthoritative bool `json:"is_authoritative"`
	// Reason says why a reply is not authoritative, or why the call failed.
	Reason string `json:"reason,omitempty"`
}

// Trace is the record of one lookup.
type Trace struct {
	// HopCount is that of Result.
	HopCount int           `json:"hop_count"`
	Duration time.Duration `json:"duration_ns"`
	// Reason explains the outcome, whichever it is.
	Reason string `json:"reason"`
	// Requests is in the order of sending.
	Requests []TracedRequest `json:"requests"`
}

// tracer builds a Trace.
type tracer struct {
	Trace
	// indexes locates each request in Requests.
	indexes map[wire.Message]int
}

// recordRequest counts a request, and traces it if tracing is on.
func (l *lookup) recordRequest(message wire.Message, request TracedRequest) {
	if l.requestCount++; l.tracer != nil {
		request.SendTime, request.Status = l.Router.Uptime()-l.startTime, StatusPending
		l.tracer.indexes[message], l.tracer.Requests = len(l.tracer.Requests), append(l.tracer.Requests, request)
	}
}

// traceReply ends a request, which failed unless err is nil. It returns its entry,
// which is valid until the next request, or nil if tracing is off.
func (l *lookup) traceReply(message wire.Message, err error) *TracedRequest {
	if l.tracer == nil || l.isDone {
		return nil
	}
	request := &l.tracer.Requests[l.tracer.indexes[message]]
	request.Status, request.RoundTrip = StatusReplied, l.Router.Uptime()-l.startTime-request.SendTime
	if err != nil {
		request.Status, request.Reason = StatusFailed, err.Error()
	}
	return request
}
