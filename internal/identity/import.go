package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
)

// ImportKey parses the Ed25519 key of other libp2p software: libp2p's protobuf
// encoding, raw or in base64; PKCS #8 in PEM; or Kubo's configuration file.
// Errors never quote data.
func ImportKey(data []byte) (Key, error) {
	if key, err := DecodeKey(data); err == nil {
		return key, nil
	}
	text := bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\ufeff")))
	if block, _ := pem.Decode(text); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		private, isEd25519 := parsed.(ed25519.PrivateKey)
		if !isEd25519 {
			return Key{}, errors.New("the PEM block is not an unencrypted Ed25519 key in PKCS #8")
		}
		return Key{private}, nil
	}
	if bytes.HasPrefix(text, []byte("{")) {
		var kuboConfig struct{ Identity struct{ PrivKey string } }
		if json.Unmarshal(text, &kuboConfig) != nil || kuboConfig.Identity.PrivKey == "" {
			return Key{}, errors.New(`expected JSON with Identity.PrivKey, as in Kubo's config file; "ipfs config show" omits the key`)
		}
		text = []byte(kuboConfig.Identity.PrivKey)
	}
	if decoded, err := base64.StdEncoding.AppendDecode(nil, text); err == nil {
		data = decoded
	}
	key, err := DecodeKey(data)
	if err != nil {
		return Key{}, fmt.Errorf("%w, raw or in base64, nor PEM or Kubo's config file; RSA, ECDSA and secp256k1 identities are not supported", err)
	}
	return key, nil
}
