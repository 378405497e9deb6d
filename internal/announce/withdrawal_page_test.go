package announce

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
)

func TestWithdrawalOutlastsTheLeasesThatServersAccept(t *testing.T) {
	network, now := &config.Network{Parameters: config.NewProductionParameters()}, time.UnixMilli(1<<40)
	latestExpiry := getExpiry(network, now)
	for name, test := range map[string]struct {
		clockOffset                   time.Duration
		highestExpiry, expectedExpiry int64
	}{
		"right clock":                 {0, latestExpiry - 5000, latestExpiry + 1},
		"slow clock":                  {-time.Hour, latestExpiry - 5000, latestExpiry - 4999},
		"refused lease of a fast one": {0, latestExpiry + time.Hour.Milliseconds(), latestExpiry + 1},
	} {
		e := &edit{signer: &signer{counters: counters{highestExpiry: test.highestExpiry}, network: network, key: identity.GenerateKey()}, now: now.Add(test.clockOffset), networkTime: now}
		if expiry := e.signWithdrawals([]record.SerialRange{{First: 1, Last: 1}})[0].Expiry; expiry != test.expectedExpiry {
			t.Errorf("%s: the withdrawal expires at %d, expected %d", name, expiry, test.expectedExpiry)
		}
	}
}
