package wire

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/admission"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/sketch"
	"github.com/wayfern/wayfern/internal/view"
)

// fillValue sets every exported field at random, so that a field which its
// Code method omits does not round-trip.
func fillValue(random *rand.Rand, value reflect.Value) {
	switch kind := value.Kind(); {
	case kind == reflect.Bool:
		value.SetBool(random.IntN(2) == 0)
	case value.CanInt():
		value.SetInt(random.Int64() >> random.IntN(64))
	case value.CanUint():
		value.SetUint(random.Uint64() >> random.IntN(64))
	case kind == reflect.String:
		value.SetString(strings.Repeat("é", random.IntN(3)))
	case kind == reflect.Pointer && random.IntN(4) > 0:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(random, value.Elem())
	case kind == reflect.Slice || kind == reflect.Array:
		if length := random.IntN(4); kind == reflect.Slice && length > 0 {
			value.Set(reflect.MakeSlice(value.Type(), length, length))
		}
		for _, element := range value.Seq2() {
			fillValue(random, element)
			for element.Kind() == reflect.Pointer && element.IsNil() {
				fillValue(random, element)
			}
		}
	case kind == reflect.Struct:
		for _, field := range value.Fields() {
			if field.CanSet() {
				fillValue(random, field)
			}
		}
	}
	restoreInvariants(random, value.Addr().Interface())
}

func restoreInvariants(random *rand.Rand, pointer any) {
	drawPrefix := func() keyspace.Prefix {
		return keyspace.NewPrefix(keyspace.NewRandomPosition(random, keyspace.Prefix{}), random.IntN(20))
	}
	switch value := pointer.(type) {
	case *keyspace.Version:
		*value = 1 + *value%keyspace.MaxVersion
	case *keyspace.Versions:
		*value &= 1<<keyspace.MaxVersion - 1
	case *keyspace.Prefix:
		*value = drawPrefix()
	case *keyspace.Set:
		*value = drawPrefix().Set().Subtract(drawPrefix().Set())
	case *netip.AddrPort:
		*value = netip.MustParseAddrPort([]string{"10.0.0.1:4100", "[fd00::1]:1"}[random.IntN(2)])
	case *keyfilter.Fingerprint:
		*value &= keyfilter.MaxFingerprint
	case *keyfilter.Range:
		value.First, value.Last = min(value.First, value.Last), max(value.First, value.Last)
	case *keyfilter.Entry:
		*value = value.Merge(keyfilter.Entry{})
	case *identity.Prekey:
		if value.Expiry == 0 {
			*value = identity.Prekey{}
		}
	case *Query:
		if value.Sender == nil {
			value.SenderPrekeyExpiry = 0
		}
	case *view.Member:
		*value = view.NewMember(value.Endpoint, value.Incarnation)
	case *record.Lease:
		value.IsFillPending = value.IsFillPending && !value.IsWithdrawal
		if value.UptimeHours %= record.MaxUptimeHours + 1; value.IsWithdrawal {
			value.UptimeHours = 0
		}
		if value.IsWithdrawal {
			value.Addresses = nil
		}
		var previous uint64
		for i, serials := range value.Serials {
			first := previous + 1 + serials.First>>8
			previous = first + serials.Last>>8
			value.Serials[i] = record.SerialRange{First: first, Last: previous}
		}
	case *Part:
		if value.IsListed {
			value.Digest, value.CellCount = Digest{}, 0
		} else {
			value.Records, value.CellCount = nil, value.CellCount%sketch.MaxCellCount
		}
	case *config.NamedEndpoint:
		if value.HostName.Name == "" {
			value.HostName.Port = 0
		} else {
			value.Endpoint.Address = netip.AddrPort{}
		}
	case *config.Change:
		if value.Replacement == nil {
			value.Replaced = identity.PeerID{}
		}
	case *admission.Terms:
		value.Owner, value.IssueTime = "a"+strings.Repeat("b", len(value.Owner)), max(value.IssueTime, 1)
	case *admission.Revocation:
		value.Owner = strings.Repeat("a", len(value.Owner))
	case *ServerStatus:
		value.Owner = strings.Repeat("a", len(value.Owner))
	case *netip.Prefix:
		*value = netip.MustParsePrefix("10.1.0.0/16")
	case *netip.Addr:
		*value = netip.MustParseAddr("10.1.2.0")
	case *policy.Command:
		if value.Selection != nil && value.Kind%3 == 1 {
			*value = policy.Command{Kind: policy.CommandWaiveServers, Sequence: value.Sequence, Selection: value.Selection}
		} else if value.Selection = nil; value.Revocation != nil && value.Kind%3 == 0 {
			value.Kind, value.Change = policy.CommandRevoke, nil
		} else if value.Revocation = nil; value.Change != nil {
			value.Kind = policy.CommandConfigure
		} else if value.Kind == policy.CommandConfigure || value.Kind == policy.CommandRevoke || value.Kind.HasSelection() || value.Kind%2 == 0 {
			value.Kind = policy.CommandWaiveProvider
		}
		if value.Kind != policy.CommandWaiveProvider {
			value.Provider = identity.PeerID{}
		}
	case *config.Revision:
		if value.ChangesKeys {
			value.RebuildEpoch = value.Sequence
		}
		if !value.IsRebuild() {
			value.Authorization = config.Authorization{}
		}
	case *Grant:
		if value.Companion != nil {
			value.Companion.Companion, value.Companion.FilterSuspension = nil, value.FilterSuspension
		}
	case *SymbolSum:
		if value.Count == 0 {
			value.Sum = 0
		}
	case *sketch.Sketch:
		if len(value.Cells) > 0 {
			value.Cells, value.Symbols = slices.Repeat(value.Cells, 4), nil
		}
	case *LeaseReferences:
		for i := range value.Indexes {
			value.Symbols, value.Indexes[i] = append(value.Symbols, random.Uint64()), random.IntN(i+1)
		}
	case *ClaimSearch:
		slices.Sort(value.Prefixes)
	case *Read:
		if !value.NeedsHashes() {
			value.Salt = record.PageSalt{}
		}
	case *Store:
		value.ResentSize = nil // not encoded
	case *Intent:
		value.ResentSize = nil // not encoded
	case *Purpose:
		*value = "" // not encoded
	case *Relay:
		value.ExpectedDelay = 0 // not encoded
	case *History:
		value.Listed = nil
		for range value.View.Members {
			value.Listed = append(value.Listed, random.IntN(2) == 0)
		}
	}
}

// drawMessages returns count random messages of each type.
func drawMessages(count int) (messages []Message) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, prototype := range messageTypes {
		for i := 0; i < count && prototype != nil; i++ {
			value := reflect.New(reflect.TypeOf(prototype).Elem())
			fillValue(random, value.Elem())
			messages = append(messages, value.Interface().(Message))
		}
	}
	return messages
}

func TestEveryMessageRoundTrips(t *testing.T) {
	for _, message := range drawMessages(50) {
		if decoded, err := Decode(Encode(message)); err != nil || !reflect.DeepEqual(decoded, message) {
			t.Fatalf("%T %+v decoded as %+v, error %v", message, message, decoded, err)
		}
	}
}

// removeExtensions leaves the only prefix of a message that is a valid one.
func removeExtensions(message Message) {
	switch message := message.(type) {
	case *Grant:
		message.FilterSuspension = nil
	case *PullFilter:
		message.AcceptsBloomFilters = false
	case *PullFilterReply:
		for i := range message.Difference.Open {
			message.Difference.Open[i].BloomFilter = nil
		}
	case *Store:
		message.Admission = nil
	case *Intent:
		message.Admission = nil
	case *Extend:
		message.Search = nil
	case *ExtendReply:
		message.Found = nil
	case *Seeds:
		message.FormerCount = nil
	}
}

func TestDecodeRejectsMalformedMessages(t *testing.T) {
	inputs := [][]byte{{FormatVersion + 1, 2}, {FormatVersion, 0}, {FormatVersion - 1, 2}, {FormatVersion, 127}, Encode(&History{View: view.View{ID: view.ID{Keyspace: 1}}, Listed: []bool{true}})}
	for _, message := range drawMessages(2) {
		encoded := Encode(message)
		removeExtensions(message)
		for length := range encoded {
			if length != len(Encode(message)) {
				inputs = append(inputs, encoded[:length])
			}
		}
		inputs = append(inputs, append(encoded, 0))
	}
	for _, data := range inputs {
		if message, err := Decode(data); message != nil || !errors.Is(err, codec.ErrMalformed) {
			t.Fatalf("%x decoded as %T, error %v", data, message, err)
		}
	}
}

func TestMessagesOfALaterReleaseAreDecodedOrRefused(t *testing.T) {
	inputs := [][]byte{{FormatVersion + 1, 2}, {FormatVersion, 127}}
	for _, message := range drawMessages(2) {
		if decoded, err := Decode(append(Encode(message), 100, 2, 7, 7)); err != nil || !reflect.DeepEqual(decoded, message) {
			t.Errorf("%T with an optional extension decoded as %+v, error %v", message, decoded, err)
		}
		inputs = append(inputs, append(Encode(message), 101, 2, 7, 7))
	}
	for _, data := range inputs {
		if _, err := Decode(data); !errors.Is(err, codec.ErrUnsupported) {
			t.Errorf("error for %x is %v, expected ErrUnsupported", data, err)
		}
	}
}

func TestOnlyReadsAndMarkedIntentsAreAnonymous(t *testing.T) {
	var names []string
	for _, message := range slices.DeleteFunc(drawMessages(1), IsAuthenticated) {
		if _, isIntent := message.(*Intent); !isIntent {
			names = append(names, reflect.TypeOf(message).Elem().Name())
		}
	}
	if !IsAuthenticated(&Intent{}) || IsAuthenticated(&Intent{IsAnonymous: true}) {
		t.Error("expected an Intent to be anonymous exactly if it has IsAnonymous")
	}
	if !slices.Equal(names, []string{"Query", "DelegatedRead", "GetSeeds", "GetStatus", "GetUpdate", "GetServers", "GetHealth", "Relay", "Ping", "WithdrawalCheck"}) {
		t.Fatalf("the anonymous requests are %v", names)
	}
}

func TestLongFailureStillDecodes(t *testing.T) {
	if _, err := Decode(Encode(NewFailure(FailureInternal, "%s", strings.Repeat("x", 2*maxFailureLength)))); err != nil {
		t.Fatal(err)
	}
}

func FuzzDecode(f *testing.F) {
	for _, message := range drawMessages(3) {
		f.Add(Encode(message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := Decode(data)
		if err != nil {
			return
		}
		encoded := Encode(message)
		if decoded, err := Decode(encoded); err != nil || !reflect.DeepEqual(decoded, message) || !bytes.Equal(Encode(decoded), encoded) {
			t.Fatalf("%T %+v decoded as %+v, error %v", message, message, decoded, err)
		}
	})
}

func TestFailureTextIsOnePrintableLine(t *testing.T) {
	const expected = `request refused: run "status"; \x1b[2J\r\xff`
	if text := NewFailure(FailureRefused, "run \"status\"\n\x1b[2J\r\xff").Error(); text != expected {
		t.Errorf("the text is %s, expected %s", text, expected)
	}
}
