package wayfern_test

import (
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern"
	"github.com/wayfern/wayfern/internal/node/nodetest"
)

func TestWithdrawalOfAPeerThatClosesAtOnceHidesItsRecord(t *testing.T) {
	t.Parallel()
	c := wayfern.Config{NetworkFile: nodetest.StartForTest(t).File}
	provider, reader, hidden, lapsing := startPeer(t, c), startPeer(t, c), nodetest.NewCID("hidden"), nodetest.NewCID("lapsing")
	if results, err := provider.Provide(t.Context(), hidden, lapsing); err != nil || !results[0].IsStored || !results[1].IsStored {
		t.Fatalf("Provide = %+v, %v", results, err)
	}
	if count, err := provider.WithdrawAtExpiry(t.Context(), lapsing); err != nil || count != 1 {
		t.Fatalf("WithdrawAtExpiry = %d, %v, expected 1", count, err)
	}
	if count, err := provider.Withdraw(t.Context(), hidden); err != nil || count != 1 {
		t.Fatalf("Withdraw = %d, %v, expected 1", count, err)
	}
	if err := provider.Close(); err != nil {
		t.Fatal(err)
	}
	findOutcome := func(id cid.Cid) wayfern.Outcome {
		result, err := reader.Find(t.Context(), id, nil)
		if err != nil {
			t.Fatal(err)
		}
		return result.Outcome
	}
	for deadline := time.Now().Add(time.Minute); findOutcome(hidden) != wayfern.NotFound; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the withdrawn record is not NOT_FOUND after a minute")
		}
	}
	if outcome := findOutcome(lapsing); outcome != wayfern.Found {
		t.Errorf("the record that is withdrawn at expiry is %v, expected FOUND", outcome)
	}
}
