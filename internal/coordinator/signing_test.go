package coordinator

import (
	"testing"

	"github.com/wayfern/wayfern/internal/codec/codectest"
	"github.com/wayfern/wayfern/internal/view"
)

func FuzzSigningRequest(f *testing.F) {
	codectest.FuzzRoundTrip(f, &signingRequest{epoch: 9, subjects: []subject{{isPolicy: true, policySequence: 1}, {viewID: view.ID{Keyspace: 2, Epoch: 7}}}})
}

func FuzzSigningReply(f *testing.F) { codectest.FuzzRoundTrip(f, &signingReply{{1}, {2}}) }
