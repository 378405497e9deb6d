package identity

import "testing"

func BenchmarkVerifyCertificate(b *testing.B) {
	var committee Committee
	var certificate Certificate
	preimage := make([]byte, 1400) // a view of 28 members
	for index := range 5 {
		key := GenerateKey()
		committee, certificate = append(committee, Endpoint{ID: key.ID()}), append(certificate, Endorsement{index, key.Sign(preimage)})
	}
	for b.Loop() {
		if err := committee.Verify(preimage, certificate); err != nil {
			b.Fatal(err)
		}
	}
}
