package libp2prouting

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/wayfern/wayfern"
)

func TestProviderIsNotSentAfterItsExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		providers, provider := make(chan peer.AddrInfo), wayfern.Provider{ExpiresAt: time.Now().Add(time.Minute)}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if sendBeforeExpiry(ctx, providers, provider) || !time.Now().Equal(provider.ExpiresAt) {
			t.Errorf("without a receiver, the send ended at %s, expected it to fail at the expiry %s", time.Now(), provider.ExpiresAt)
		}
		if sendBeforeExpiry(ctx, make(chan peer.AddrInfo, 1), provider) {
			t.Error("an expired provider was sent to a ready receiver")
		}
	})
}

func TestSlowReceiverGetsTheRenewedRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		providers := (&Router{}).streamProviders(t.Context(), cid.Undef, 1, func(context.Context, cid.Cid, *wayfern.FindOptions) (wayfern.FindResult, error) {
			return wayfern.FindResult{Outcome: wayfern.Found, Providers: []wayfern.Provider{{ExpiresAt: time.Now().Add(time.Minute)}}}, nil
		})
		time.Sleep(90 * time.Second)
		receivedCount := 0
		for range providers {
			receivedCount++
		}
		if receivedCount != 1 {
			t.Errorf("got %d providers, expected the 1 of the second lookup", receivedCount)
		}
	})
}
