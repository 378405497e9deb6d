package lookup

import (
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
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

// recordRequest counts a request, and traces it if tracing is on.
func (l *lookup) recordRequest(request TracedRequest) {
	if l.requestCount++; l.trace != nil {
		request.SendTime, request.Status = l.Router.Uptime()-l.startTime, StatusPending
		l.trace.Requests = append(l.trace.Requests, request)
	}
}

// traceReply ends the oldest pending request to server, which failed unless err
// is nil. It returns that request, or nil if tracing is off.
func (l *lookup) traceReply(server identity.Endpoint, version keyspace.Version, err error) *TracedRequest {
	if l.trace == nil || l.isDone {
		return nil
	}
	for index := range l.trace.Requests {
		request := &l.trace.Requests[index]
		if request.Status != StatusPending || request.Server != server || request.Keyspace != version {
			continue
		}
		request.Status, request.RoundTrip = StatusReplied, l.Router.Uptime()-l.startTime-request.SendTime
		if err != nil {
			request.Status, request.Reason = StatusFailed, err.Error()
		}
		return request
	}
	return nil
}
