package recovery

import (
	"bytes"
	"testing"

	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

func TestGapReportsNoSuspectRemovedAmongThreeSuspects(t *testing.T) {
	past := &pastView{View: &view.View{}}
	for index := range 5 {
		past.Members = append(past.Members, view.NewMember(virtual.NewEndpoint(virtual.NewKey(index), index), 1))
	}
	if gap := past.describe(9, keyspace.Prefix{}, nil); len(gap.RemovedBits) != 0 {
		t.Errorf("before a coordinator's reply RemovedBits is %05b, expected none", gap.RemovedBits)
	}
	for suspectBits, expected := range map[byte]byte{0b00000: 0b11110, 0b00110: 0b11110, 0b01110: 0b10000} {
		past.removals = removals{listed: []bool{true, false, false, false, false}, suspectBits: []byte{suspectBits}, epoch: 20}
		if gap := past.describe(9, keyspace.Prefix{}, nil); !bytes.Equal(gap.RemovedBits, []byte{expected}) || gap.RemovalEpoch != 20 {
			t.Errorf("with suspectBits %05b RemovedBits is %05b in epoch %d, expected %05b in 20", suspectBits, gap.RemovedBits, gap.RemovalEpoch, expected)
		}
	}
}
