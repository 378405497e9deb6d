package upstream

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	secp256k1ecdsa "github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"
	"github.com/ipld/go-ipld-prime"
	"github.com/ipld/go-ipld-prime/codec/dagcbor"
	"github.com/multiformats/go-multihash"
	"google.golang.org/protobuf/encoding/protowire"
)

// This file verifies records as https://specs.ipfs.tech/ipns/ipns-record/ prescribes. boxo's
// package would link libp2p into every binary, so only the tests use it, as a reference.

const (
	// MaxIPNSSize bounds a record.
	MaxIPNSSize     = 10 << 10
	signaturePrefix = "ipns-signature:"
	// maxInlineKeySize is the longest key that a name contains.
	maxInlineKeySize          = 42
	minRSABits, maxRSABits    = 2048, 8192
	keyTypeField, keyField    = 1, 2
	valueField, legacyField   = 1, 2
	publicKeyField            = 7
	signatureField, dataField = 8, 9
)

// The types of libp2p's public keys.
const (
	rsaKey = iota
	ed25519Key
	secp256k1Key
	ecdsaKey
)

// ipnsRecord is a record that the owner of its name has signed. It may have expired.
type ipnsRecord struct {
	encoded  []byte
	sequence uint64
	expiry   time.Time
	ttl      time.Duration
}

// getLifetime returns the time for which the record may be cached.
func (r *ipnsRecord) getLifetime() time.Duration { return max(min(r.ttl, time.Until(r.expiry)), 0) }

func (r *ipnsRecord) isExpired() bool { return !r.expiry.After(time.Now()) }

func (r *ipnsRecord) isNewer(other *ipnsRecord) bool {
	return other == nil || r.sequence > other.sequence || r.sequence == other.sequence && r.expiry.After(other.expiry)
}

// protoField is a number or a string of bytes.
type protoField struct {
	number uint64
	data   []byte
}

// parseProto keeps the last value of each field.
func parseProto(message []byte) (map[protowire.Number]protoField, error) {
	fields := map[protowire.Number]protoField{}
	for len(message) > 0 {
		number, wireType, size := protowire.ConsumeField(message)
		if size < 0 {
			return nil, errors.New("it is no protobuf message")
		}
		_, _, tagSize := protowire.ConsumeTag(message)
		var field protoField
		switch wireType { //nolint:exhaustive // records have no other types
		case protowire.VarintType:
			field.number, _ = protowire.ConsumeVarint(message[tagSize:])
		case protowire.BytesType:
			field.data, _ = protowire.ConsumeBytes(message[tagSize:])
		}
		fields[number], message = field, message[size:]
	}
	return fields, nil
}

// verifyIPNS checks everything but the expiry. name is the multihash of a key.
func verifyIPNS(name, encoded []byte) (*ipnsRecord, error) {
	if len(encoded) > MaxIPNSSize {
		return nil, fmt.Errorf("it exceeds %d bytes", MaxIPNSSize)
	}
	fields, err := parseProto(encoded)
	if err != nil {
		return nil, err
	}
	key, data := getPublicKey(name, fields[publicKeyField].data), fields[dataField].data
	if !verifySignature(key, append([]byte(signaturePrefix), data...), fields[signatureField].data) {
		return nil, errors.New("the owner of the name has not signed it")
	}
	// The signed fields, by their numbers in the message.
	signed := map[protowire.Number]protoField{}
	node, err := ipld.Decode(data, dagcbor.Decode)
	for number, key := range map[protowire.Number]string{1: "Value", 3: "ValidityType", 4: "Validity", 5: "Sequence", 6: "TTL"} {
		if err == nil {
			signed[number], err = readSignedField(node, key)
		}
	}
	expiry, expiryErr := time.Parse(time.RFC3339Nano, string(signed[4].data))
	if err != nil || expiryErr != nil || signed[3].number != 0 {
		return nil, errors.New("its signed data lacks a field, or a time as its validity")
	}
	for number, field := range signed {
		hasLegacyFields := len(fields[valueField].data)+len(fields[legacyField].data) > 0
		if hasLegacyFields && (field.number != fields[number].number || !bytes.Equal(field.data, fields[number].data)) {
			return nil, errors.New("its legacy fields differ from the signed ones")
		}
	}
	return &ipnsRecord{encoded: encoded, sequence: signed[5].number, expiry: expiry, ttl: time.Duration(signed[6].number)}, nil
}

func readSignedField(data ipld.Node, key string) (field protoField, err error) {
	value, err := data.LookupByString(key)
	if err != nil {
		return field, err
	}
	if key == "Value" || key == "Validity" {
		field.data, err = value.AsBytes()
		return field, err
	}
	number, err := value.AsInt()
	return protoField{number: uint64(number)}, err
}

// getPublicKey returns the encoded key that name stands for, or nil. attached is that of the record, or empty.
func getPublicKey(name, attached []byte) []byte {
	if decoded, err := multihash.Decode(name); err == nil && len(attached) == 0 && decoded.Code == multihash.IDENTITY {
		attached = decoded.Digest
	}
	var code uint64 = multihash.SHA2_256
	if len(attached) <= maxInlineKeySize {
		code = multihash.IDENTITY
	}
	if hash, err := multihash.Sum(attached, code, -1); err != nil || !bytes.Equal(hash, name) {
		return nil
	}
	return attached
}

func verifySignature(encodedKey, message, signature []byte) bool {
	fields, _ := parseProto(encodedKey) // without fields, no key parses
	key, digest := fields[keyField].data, sha256.Sum256(message)
	switch fields[keyTypeField].number {
	case ed25519Key:
		return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, message, signature)
	case secp256k1Key:
		publicKey, keyErr := secp256k1.ParsePubKey(key)
		parsed, err := secp256k1ecdsa.ParseDERSignature(signature)
		return keyErr == nil && err == nil && parsed.Verify(digest[:], publicKey)
	case ecdsaKey:
		parsed, _ := x509.ParsePKIXPublicKey(key)
		publicKey, isECDSA := parsed.(*ecdsa.PublicKey)
		return isECDSA && ecdsa.VerifyASN1(publicKey, digest[:], signature)
	case rsaKey:
		parsed, _ := x509.ParsePKIXPublicKey(key)
		publicKey, isRSA := parsed.(*rsa.PublicKey)
		return isRSA && publicKey.N.BitLen() >= minRSABits && publicKey.N.BitLen() <= maxRSABits && rsa.VerifyPKCS1v15(publicKey, crypto.SHA256, digest[:], signature) == nil
	}
	return false
}
