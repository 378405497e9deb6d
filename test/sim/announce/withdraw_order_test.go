package announce_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestWithdrawalKeepsItsOrderAmongQueuedProvideCalls(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	provider := n.OldClient.Peer
	provide := func(contents ...[]byte) {
		provider.Provide(contents, 0, func(_ []announce.Result, err error) {
			if err != nil {
				t.Errorf("Provide: %v", err)
			}
		})
	}
	expectWithdrawnCount := func(name string, expectedCount int, contents ...[]byte) {
		isDone := false
		provider.Withdraw(contents, func(count int, err error) {
			if isDone = true; count != expectedCount || err != nil {
				t.Errorf("%s: Withdraw returned %d and %v, expected %d", name, count, err, expectedCount)
			}
		})
		t.Cleanup(func() {
			if !isDone {
				t.Errorf("%s: Withdraw did not complete", name)
			}
		})
	}
	for _, content := range n.NewContents(100) { // more than can run at once
		provide(content)
	}
	contents := n.NewContents(2)
	provide(contents...)
	expectWithdrawnCount("queued ids", 2, contents...)
	provide(contents[1])
	n.Run(5 * time.Second)
	expectWithdrawnCount("withdrawn id", 0, contents[0])
	expectWithdrawnCount("id provided again", 1, contents[1])
	n.Run(time.Second)
}
