package wire

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// Released servers send and save a count, and then an id and a set for each suspect.
func TestSuspectListKeepsItsReleasedEncoding(t *testing.T) {
	suspect := Suspect{ID: identity.PeerID{7}, Keys: keyspace.FullSet()}
	released := bytes.Join([][]byte{{1}, codec.Encode(&suspect.ID), codec.Encode(&suspect.Keys)}, nil)
	var decoded SuspectList
	if err := codec.Decode(released, &decoded); err != nil || !reflect.DeepEqual(decoded, SuspectList{suspect}) {
		t.Errorf("%x decoded as %+v, error %v", released, decoded, err)
	}
	suspect.Incarnation = 9
	if encoded := codec.Encode(&SuspectList{suspect}); !bytes.Equal(encoded, released) {
		t.Errorf("the encoding is %x, expected %x", encoded, released)
	}
}
