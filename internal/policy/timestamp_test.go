package policy

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec/codectest"
	"github.com/wayfern/wayfern/internal/identity"
)

// newSignedTimestamp returns a timestamp of a committee with one member for each of times.
func newSignedTimestamp(times ...int64) (*Timestamp, identity.Committee) {
	timestamp := &Timestamp{PolicySequence: 3, Lifetime: time.Hour}
	var committee identity.Committee
	for index, signingTime := range times {
		key := identity.NewKey([32]byte{byte(index)})
		committee = append(committee, identity.Endpoint{ID: key.ID()})
		timestamp.Signatures = append(timestamp.Signatures, TimeSignature{Index: index, Time: signingTime, Signature: key.Sign(timestamp.NewPreimage(identity.NetworkID{}, signingTime))})
	}
	return timestamp, committee
}

func TestTimestampHasTheMedianTimeOfItsSigners(t *testing.T) {
	all, committee := newSignedTimestamp(9_000_000, 1, 5000)
	selected := all.SelectLatest(committee.GetMajority())
	if expected := time.UnixMilli(5000).Add(time.Hour); !selected.IsAuthentic(identity.NetworkID{}, committee) || !selected.GetExpiry().Equal(expected) {
		t.Errorf("the timestamp %+v expires at %v, expected an authentic one until %v", selected, selected.GetExpiry(), expected)
	}
}

func TestChangedTimestampIsNotAuthentic(t *testing.T) {
	all, committee := newSignedTimestamp(1000, 2000, 3000)
	for name, change := range map[string]func(*Timestamp){
		"another policy":    func(t *Timestamp) { t.PolicySequence-- },
		"a longer lifetime": func(t *Timestamp) { t.Lifetime++ },
		"a later time":      func(t *Timestamp) { t.Signatures[2].Time++ },
		"a minority":        func(t *Timestamp) { t.Signatures = t.Signatures[2:] },
		"a repeated signer": func(t *Timestamp) { t.Signatures = []TimeSignature{t.Signatures[2], t.Signatures[2]} },
		"an unknown signer": func(t *Timestamp) { t.Signatures[2].Index = len(committee) },
	} {
		changed := *all
		changed.Signatures = slices.Clone(all.Signatures)
		if change(&changed); changed.IsAuthentic(identity.NetworkID{}, committee) {
			t.Errorf("a timestamp with %s is authentic", name)
		}
	}
	if all.IsAuthentic(identity.NetworkID{1}, committee) {
		t.Error("a timestamp is authentic in another network")
	}
}

func FuzzTimestamp(f *testing.F) {
	timestamp, _ := newSignedTimestamp(1000, 2000)
	codectest.FuzzRoundTrip(f, timestamp)
}
