package roster

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/record"
)

func TestLegacyDeadlineIsSetOnceAndOnlyAfterAnUpgrade(t *testing.T) {
	parameters, upgradeTime := config.NewProductionParameters(), time.UnixMilli(1_900_000_000_000)
	for earlierEntryCount, expected := range []record.LegacyDeadline{record.NoLegacyClaims, record.LegacyDeadline(upgradeTime.Add(parameters.GetRetention()).UnixMilli())} {
		r := New(&parameters)
		for range earlierEntryCount {
			applyEncoded(t, r, &Entry{Base: r.GetEpoch(), Epoch: r.GetEpoch() + 1})
		}
		for _, now := range []time.Time{upgradeTime, upgradeTime.Add(time.Hour)} {
			entry := &Entry{Base: r.GetEpoch(), Epoch: r.GetEpoch() + 1}
			r.AddLegacyDeadline(entry, now)
			applyEncoded(t, r, entry)
			var err error
			if r, err = Decode(&parameters, r.Encode()); err != nil {
				t.Fatal(err)
			}
			if actual := r.GetLegacyDeadline(); actual != expected {
				t.Errorf("after %d entries of an earlier release the deadline at %v is %d, expected %d", earlierEntryCount, now, actual, expected)
			}
		}
	}
}
