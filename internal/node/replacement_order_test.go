package node_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/node/nodetest"
)

func TestWaitingReplacementsRunInTheOrderOfTheirCalls(t *testing.T) {
	t.Parallel()
	provider := startNode(t, newConfig(t, nodetest.NewSilentConfig(t), config.RoleClient))
	released, runCount := make(chan struct{}), 0
	var calls sync.WaitGroup
	for index := range 8 {
		reported := make(chan struct{})
		report := sync.OnceFunc(func() { close(reported) })
		list := func(yield func([]byte, error) bool) {
			if runCount++; runCount != index+1 {
				t.Errorf("call %d ran as number %d", index+1, runCount)
			}
			yield(newMultihashes(fmt.Sprint(index), 1)[0], nil)
			<-released
		}
		calls.Go(func() {
			defer report()
			// A slow report must not cost a call its position.
			if _, _, err := provider.ReplaceProvided(t.Context(), list, time.Millisecond, func(announce.Progress) { report(); time.Sleep(37 * time.Millisecond) }, nil); err != nil {
				t.Error(err)
			}
		})
		<-reported
	}
	close(released)
	calls.Wait()
}
