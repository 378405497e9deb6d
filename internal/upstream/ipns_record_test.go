package upstream

import (
	"bytes"
	"cmp"
	"errors"
	"testing"
	"time"

	"github.com/ipfs/boxo/ipns"
	"github.com/ipfs/boxo/path"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
)

var testExpiry = time.Date(2100, 1, 2, 3, 4, 5, 6, time.UTC)

// visitBoxoRecords passes on a record for each type of key, with and without the legacy fields.
func visitBoxoRecords(t testing.TB, visit func(name, encoded []byte)) {
	t.Helper()
	value, _ := path.NewPath("/ipfs/bafkqaaa")
	for _, keyType := range crypto.KeyTypes {
		key, _, keyErr := crypto.GenerateKeyPair(keyType, minRSABits)
		id, _ := peer.IDFromPrivateKey(key)
		for _, hasLegacyFields := range []bool{true, false} {
			record, err := ipns.NewRecord(key, value, 7, testExpiry, time.Minute, ipns.WithV1Compatibility(hasLegacyFields))
			encoded, marshalErr := ipns.MarshalRecord(record)
			if err := cmp.Or(keyErr, err, marshalErr); err != nil {
				t.Fatal(err)
			}
			visit([]byte(id), encoded)
		}
	}
}

func validateWithBoxo(name, encoded []byte) error {
	record, err := ipns.UnmarshalRecord(encoded)
	if err == nil {
		err = ipns.ValidateWithName(record, ipns.NameFromPeer(peer.ID(name)))
	}
	return err
}

func TestIPNSRecordIsValidExactlyIfBoxoSaysSo(t *testing.T) {
	var previousName []byte
	visitBoxoRecords(t, func(name, encoded []byte) {
		if r, err := verifyIPNS(name, encoded); err != nil || r.sequence != 7 || !r.expiry.Equal(testExpiry) || r.getLifetime() != time.Minute {
			t.Fatalf("verifyIPNS = %+v, %v", r, err)
		}
		if _, err := verifyIPNS(previousName, encoded); (err == nil) != bytes.Equal(name, previousName) {
			t.Errorf("under the previous name, the error is %v", err)
		}
		previousName = name
		for index := range encoded {
			changed := bytes.Clone(encoded)
			changed[index] ^= 1
			if _, err := verifyIPNS(name, changed); (err == nil) != (validateWithBoxo(name, changed) == nil) {
				t.Errorf("with a changed byte at offset %d the error is %v, and that of boxo %v", index, err, validateWithBoxo(name, changed))
			}
		}
	})
}

func FuzzVerifyIPNS(f *testing.F) {
	visitBoxoRecords(f, func(name, encoded []byte) { f.Add(name, encoded) })
	f.Fuzz(func(t *testing.T, name, encoded []byte) {
		if _, err := verifyIPNS(name, encoded); err == nil {
			if err := validateWithBoxo(name, encoded); err != nil && !errors.Is(err, ipns.ErrExpiredRecord) {
				t.Fatalf("the record is valid, but boxo says %v", err)
			}
		}
	})
}
