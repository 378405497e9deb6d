package callstats

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wayfern/wayfern/internal/wire"
)

// Key is the name of a request type and a purpose. Its text form is "Query/read".
type Key struct {
	Request string
	Purpose wire.Purpose
}

func (k Key) String() string { return k.Request + "/" + string(k.Purpose) }

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error {
	request, purpose, hasSeparator := strings.Cut(string(text), "/")
	if !hasSeparator {
		return fmt.Errorf("call key is %q, expected REQUEST/PURPOSE", text)
	}
	*k = Key{request, wire.Purpose(purpose)}
	return nil
}

// Counts describes some calls.
type Counts struct {
	// Calls is counted at the start of a call, and its outcome at the end.
	Calls int64 `json:"calls,omitempty"`
	// RequestBytes and ReplyBytes are encoded messages, without transport overhead or retransmissions.
	RequestBytes int64 `json:"request_bytes,omitempty"`
	ReplyBytes   int64 `json:"reply_bytes,omitempty"`
	// Retransmissions is the requests and polls sent because a retransmission timer expired.
	Retransmissions int64 `json:"retransmissions,omitempty"`
	Timeouts        int64 `json:"timeouts,omitempty"`
	// Refusals is the replies wire.FailureBusy, and Errors all other failures.
	Refusals      int64 `json:"refusals,omitempty"`
	Errors        int64 `json:"errors,omitempty"`
	Cancellations int64 `json:"cancellations,omitempty"`
}

// GetByteCount returns the bytes of the requests and the replies.
func (c Counts) GetByteCount() int64 { return c.RequestBytes + c.ReplyBytes }

func (c Counts) add(other Counts, factor int64) Counts {
	return Counts{
		c.Calls + factor*other.Calls, c.RequestBytes + factor*other.RequestBytes, c.ReplyBytes + factor*other.ReplyBytes,
		c.Retransmissions + factor*other.Retransmissions, c.Timeouts + factor*other.Timeouts, c.Refusals + factor*other.Refusals,
		c.Errors + factor*other.Errors, c.Cancellations + factor*other.Cancellations,
	}
}

// Totals is a snapshot of tables, or a difference of snapshots. It has no zero Counts.
type Totals map[Key]Counts

func (t *Totals) addCounts(key Key, counts Counts, factor int64) {
	if *t == nil {
		*t = Totals{}
	}
	if (*t)[key] = (*t)[key].add(counts, factor); (*t)[key] == (Counts{}) {
		delete(*t, key)
	}
}

func (t Totals) combine(other Totals, factor int64) Totals {
	result := maps.Clone(t)
	for key, counts := range other {
		result.addCounts(key, counts, factor)
	}
	return result
}

// Add returns the sum of t and other, and modifies neither.
func (t Totals) Add(other Totals) Totals { return t.combine(other, 1) }

// Subtract returns what was counted between earlier and t, and modifies neither.
func (t Totals) Subtract(earlier Totals) Totals { return t.combine(earlier, -1) }

// Sum returns the counts of the given purposes, or of all if none is given.
func (t Totals) Sum(purposes ...wire.Purpose) (sum Counts) {
	for key, counts := range t {
		if len(purposes) == 0 || slices.Contains(purposes, key.Purpose) {
			sum = sum.add(counts, 1)
		}
	}
	return sum
}

// ListKeys returns the keys in order of purpose and request type.
func (t Totals) ListKeys() []Key {
	return slices.SortedFunc(maps.Keys(t), func(a, b Key) int {
		return cmp.Or(cmp.Compare(a.Purpose, b.Purpose), cmp.Compare(a.Request, b.Request))
	})
}
