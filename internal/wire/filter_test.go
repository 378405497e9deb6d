package wire

import (
	"reflect"
	"testing"

	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/sketch"
)

func TestBloomFiltersAreOptionalExtensions(t *testing.T) {
	context := Context{Keyspace: 1}
	open := []keyfilter.OpenProbe{{Index: 1, DifferenceCount: 2, Count: 3}, {Index: 4, DifferenceCount: 5, Count: 6}}
	filtered := []keyfilter.OpenProbe{open[0], {Index: 4, DifferenceCount: 5, Count: 6, BloomFilter: sketch.BloomFilter{7, 8}}}
	for _, pair := range [][2]Message{
		{&PullFilter{Context: context, MaxEntryCount: 1}, &PullFilter{Context: context, MaxEntryCount: 1, AcceptsBloomFilters: true}},
		{&PullFilterReply{Context: context, Difference: keyfilter.Difference{Open: open}}, &PullFilterReply{Context: context, Difference: keyfilter.Difference{Open: filtered}}},
	} {
		plain, extended := Encode(pair[0]), Encode(pair[1])
		if len(extended) <= len(plain) || string(extended[:len(plain)]) != string(plain) || extended[len(plain)]%2 != 0 {
			t.Errorf("%T encodes as %x, expected an even extension after %x", pair[1], extended, plain)
		}
		if decoded, err := Decode(extended); err != nil || !reflect.DeepEqual(decoded, pair[1]) {
			t.Errorf("%+v decodes as %+v, error %v", pair[1], decoded, err)
		}
	}
}
