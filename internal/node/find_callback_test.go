package node

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
)

// Provider 2 renews its record while the callback blocks, and that of provider 3 lapses.
func TestBlockingOnProviderGetsNoExpiredRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		providerCount := 3
		runLookup := func(_ context.Context, _ []byte, options lookup.Options) (lookup.Result, error) {
			result := lookup.Result{Outcome: lookup.Found}
			for index := range byte(providerCount) {
				result.Providers = append(result.Providers, lookup.Provider{ID: identity.PeerID{index + 1}, Expiry: time.Now().Add(time.Minute)})
				options.OnProvider(result.Providers[index])
			}
			providerCount = 2
			return result, nil
		}
		var passed []byte
		result, err := findWithCallback(t.Context(), nil, lookup.Options{OnProvider: func(provider lookup.Provider) {
			if passed = append(passed, provider.ID[0]); isExpired(provider) {
				t.Errorf("OnProvider got the expired record of provider %d", provider.ID[0])
			}
			time.Sleep(time.Hour)
		}}, runLookup)
		if err != nil || !slices.Equal(passed, []byte{1, 2}) || len(result.Providers) != 2 || hasExpiredProvider(result.Providers) {
			t.Errorf("OnProvider got %v, and Find returned %+v and error %v; expected the live records of 1 and 2", passed, result, err)
		}
	})
}
