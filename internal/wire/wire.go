// Package wire defines the messages between peers and their encoding.
// Messages are immutable once sent or decoded.
package wire

import (
	"fmt"
	"reflect"
	"strconv"
	"strings"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/record"
)

// FormatVersion starts every message. A later release can add a field without a new
// version, as a codec.Extension at the end of its message.
const FormatVersion = 3

// Message is a request or a reply.
type Message interface {
	codec.Value
}

// messageTypes lists the messages by type number. Numbers are never reused.
var messageTypes = [...]Message{
	1:  (*Failure)(nil),
	2:  (*Empty)(nil),
	3:  (*Query)(nil),
	4:  (*QueryReply)(nil),
	5:  (*Store)(nil),
	6:  (*StoreReply)(nil),
	7:  (*Reconcile)(nil),
	8:  (*ReconcileReply)(nil),
	9:  (*DelegatedRead)(nil),
	10: (*DelegatedReadReply)(nil),
	13: (*Heartbeat)(nil),
	14: (*HeartbeatReply)(nil),
	15: (*Extend)(nil),
	16: (*ExtendReply)(nil),
	18: (*Convert)(nil),
	19: (*ConvertReply)(nil),
	20: (*Renew)(nil),
	21: (*Grant)(nil),
	22: (*Leave)(nil),
	23: (*LeaveReply)(nil),
	24: (*GetHistory)(nil),
	25: (*History)(nil),
	26: (*GetSeeds)(nil),
	27: (*Seeds)(nil),
	28: (*GetStatus)(nil),
	29: (*NetworkStatus)(nil),
	30: (*Execute)(nil),
	31: (*Redirect)(nil),
	32: (*Consensus)(nil),
	40: (*Reserve)(nil),
	41: (*ReserveReply)(nil),
	43: (*Scan)(nil),
	44: (*ScanReply)(nil),
	45: (*Presence)(nil),
	46: (*PresenceReply)(nil),
	47: (*Spread)(nil),
	48: (*Intent)(nil),
	49: (*IntentReply)(nil),
	51: (*SpreadReply)(nil),
	52: (*GetUpdate)(nil),
	53: (*Update)(nil),
	54: (*GetServers)(nil),
	55: (*Servers)(nil),
	56: (*GetHealth)(nil),
	57: (*Health)(nil),
	60: (*Relay)(nil),
	61: (*Relayed)(nil),
	62: (*RelayReply)(nil),
	63: (*Ping)(nil),
	64: (*DialBack)(nil),
	65: (*PullFilter)(nil),
	66: (*PullFilterReply)(nil),
	80: (*ReportMissingSources)(nil),
	81: (*WaivedSources)(nil),
	84: (*GetOldPeers)(nil),
	85: (*OldPeers)(nil),
	90: (*Audit)(nil),
	91: (*AuditReply)(nil),
	92: (*WithdrawalCheck)(nil),
	93: (*WithdrawalCheckReply)(nil),
}

var typeNumbers = func() map[reflect.Type]int {
	numbers := map[reflect.Type]int{}
	for number, message := range messageTypes {
		numbers[reflect.TypeOf(message)] = number
	}
	return numbers
}()

// GetTypeNumber returns the number that follows the format version in the encoding of message.
func GetTypeNumber(message Message) int { return typeNumbers[reflect.TypeOf(message)] }

// Encode returns the format version, the type number and the fields of message.
func Encode(message Message) []byte { return codec.Encode(&envelope{message}) }

// GetSize returns the length of Encode(message), without copying its bytes.
func GetSize(message Message) int { return codec.GetSize(&envelope{message}) }

// Decode reverses Encode.
func Decode(data []byte) (Message, error) {
	var e envelope
	if err := codec.Decode(data, &e); err != nil {
		return nil, err
	}
	return e.message, nil
}

type envelope struct{ message Message }

func (e *envelope) Code(c *codec.Codec) {
	c.FormatVersion("message", FormatVersion)
	number := 0
	if e.message != nil {
		number = typeNumbers[reflect.TypeOf(e.message)]
	}
	codec.Uint(c, &number)
	if number >= len(messageTypes) || messageTypes[number] == nil {
		c.Refuse("unknown message type %d", number)
		return
	}
	if e.message == nil {
		e.message, _ = reflect.New(reflect.TypeOf(messageTypes[number]).Elem()).Interface().(Message)
	}
	e.message.Code(c)
	c.SkipExtensions()
}

// IsAuthenticated reports whether request needs a proven caller and replay
// protection. All other requests are anonymous reads, or small intents.
func IsAuthenticated(request Message) bool {
	switch request := request.(type) {
	case *Intent:
		return !request.IsAnonymous
	case *Query, *DelegatedRead, *WithdrawalCheck, *GetSeeds, *GetStatus, *GetUpdate, *GetServers, *GetHealth, *Relay, *Ping:
		return false
	}
	return true
}

// FailureCode classifies a Failure.
type FailureCode uint8

// The reasons to refuse a request.
const (
	// FailureInvalid is a malformed, forged or cross-scheme request.
	FailureInvalid FailureCode = iota + 1
	// FailureUnsupported is a request or keyspace that the peer does not serve.
	FailureUnsupported
	// FailureForbidden is a caller that may not make the request.
	FailureForbidden
	// FailureBusy is temporary: overload, or a peer that is not ready.
	FailureBusy
	// FailureQuota is a full storage quota.
	FailureQuota
	// FailureInternal is a fault of the peer, such as a disk error.
	FailureInternal
	// FailureStaleDisk tells a server that its disk was rolled back.
	FailureStaleDisk
	// FailureRefused is a valid request that would break a guarantee.
	FailureRefused
	// FailureKeyQuota is a write with a key that has too many entries of its provider.
	FailureKeyQuota
)

const maxFailureLength = 1024

// Failure is the reply to a refused request.
type Failure struct {
	Reason FailureCode
	Detail string
	// EntryIndexes is the entries of a Store whose keys are full, with FailureKeyQuota.
	EntryIndexes []int
	// Threshold is the server's, with a FailureBusy that refuses the request's priority.
	Threshold flow.Threshold
	// IsLasting means that such a server has refused most priorities for flow.OverloadDelay.
	IsLasting bool
	// StoredClaims may accompany EntryIndexes.
	StoredClaims *StoredClaimList
}

// NewFailure formats a Failure.
func NewFailure(reason FailureCode, format string, arguments ...any) *Failure {
	detail := fmt.Sprintf(format, arguments...)
	return &Failure{Reason: reason, Detail: detail[:min(len(detail), maxFailureLength)]}
}

// Error escapes the unprintable characters of Detail, because it is another peer's text.
func (m *Failure) Error() string {
	quoted := strconv.Quote(strings.ReplaceAll(m.Detail, "\n", "; "))
	return "request refused: " + strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}

// Code implements codec.Value.
func (m *Failure) Code(c *codec.Codec) {
	codec.Uint(c, &m.Reason)
	c.String(&m.Detail, maxFailureLength)
	codec.SliceFunc(c, &m.EntryIndexes, record.MaxBatchSize, func(index *int) { codec.Uint(c, index) })
	codec.Uint(c, &m.Threshold)
	c.Flags(&m.IsLasting)
	codec.Optional(c, &m.StoredClaims)
}

// Empty is a reply without content.
type Empty struct{}

// Code implements codec.Value.
func (*Empty) Code(*codec.Codec) {}
