package identity

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"strings"
	"testing"
)

func encodePEM(t testing.TB, private any) string {
	t.Helper()
	der, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		t.Fatal(err)
	}
	return string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}))
}

// encodeKeyForms returns key in every form, the text forms also as Windows editors save them.
func encodeKeyForms(t testing.TB, key Key) [][]byte {
	text := base64.StdEncoding.EncodeToString(key.Encode())
	forms := [][]byte{key.Encode()}
	for _, form := range []string{text + "\n", encodePEM(t, key.Private()), "{\n" + `"Identity": {"PeerID": "", "PrivKey": "` + text + `"}}`} {
		forms = append(forms, []byte(form), []byte("\ufeff\r\n "+strings.ReplaceAll(form, "\n", "\r\n")))
	}
	return forms
}

func TestImportKeyAcceptsEveryForm(t *testing.T) {
	expected := GenerateKey()
	for _, form := range encodeKeyForms(t, expected) {
		if key, err := ImportKey(form); err != nil || !key.Private().Equal(expected.Private()) {
			t.Errorf("ImportKey(%q) returned another key, or %v", form, err)
		}
	}
}

func TestImportKeyNamesTheDefect(t *testing.T) {
	other, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	for data, expected := range map[string]string{
		"":                                      "not a libp2p Ed25519",
		encodePEM(t, other):                     "Ed25519 key in PKCS #8",
		`{"Identity": {"PeerID": "Qm"}}`:        "Identity.PrivKey",
		`{"Identity": {"PrivKey": "CAASqA=="}}`: "RSA",
	} {
		if _, err := ImportKey([]byte(data)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ImportKey(%q) = %v, expected an error with %q", data, err, expected)
		}
	}
}
