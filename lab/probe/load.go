package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/openloop"
)

// recentSlotCount is the number of latest announce slots that get half of
// the lookups for announced content, since a crash endangers them most.
const recentSlotCount = 20

type loadOptions struct {
	announceInterval, lookupInterval time.Duration
	absentShare                      float64
	shouldWithdraw                   bool
}

// getContent returns what provider announces in slot. The function is the same
// on all machines, so probes read each other's content without communicating.
func (s *session) getContent(provider *peer, slot int64) history.Content {
	return history.Content(slot*int64(len(s.peers)) + int64(provider.number))
}

// runLoad drives the named clients until ctx ends, and lets pending calls finish.
func (s *session) runLoad(ctx context.Context, names []string, options loadOptions) error {
	if options.announceInterval <= 0 || options.lookupInterval <= 0 {
		return fmt.Errorf("--announce-interval is %v and --lookup-interval is %v, expected positive durations", options.announceInterval, options.lookupInterval)
	}
	peers, err := s.findPeers(names)
	if err != nil {
		return err
	}
	clients := slices.DeleteFunc(slices.Clone(s.peers), func(p *peer) bool { return p.Role != history.RoleClient })
	for _, p := range peers {
		if p.Role != history.RoleClient {
			return fmt.Errorf("peer %q has role %q, expected a client", p.Name, p.Role)
		}
	}
	chooseContent := func(random *rand.Rand, scheduled history.Time) history.Content {
		latestSlot := int(scheduled / options.announceInterval)
		slotCount := latestSlot + 1
		if random.IntN(2) == 0 {
			slotCount = min(slotCount, recentSlotCount)
		}
		if age, isAnnounced := (openloop.Mix{AbsentShare: options.absentShare}).Draw(random, slotCount); isAnnounced {
			return s.getContent(clients[random.IntN(len(clients))], int64(latestSlot-age))
		}
		return openloop.FirstAbsentContent + history.Content(random.Int32())
	}
	clock, callContext := openloop.Clock{Origin: s.origin}, context.WithoutCancel(ctx)
	var schedules sync.WaitGroup
	for _, p := range peers {
		schedules.Go(func() {
			clock.Run(ctx, s.newSchedule(options.announceInterval), func(scheduled history.Time) func() {
				content := s.getContent(p, int64(scheduled/options.announceInterval))
				return func() { s.announceContent(callContext, p, content, options.shouldWithdraw) }
			})
		})
		schedules.Go(func() {
			random := rand.New(rand.NewPCG(rand.Uint64(), 0))
			clock.Run(ctx, s.newSchedule(options.lookupInterval), func(scheduled history.Time) func() {
				content := chooseContent(random, scheduled)
				return func() { s.findContent(callContext, p, content, scheduled) }
			})
		})
	}
	schedules.Wait()
	return nil
}

// newSchedule has one call in each future slot of interval since the origin, at a random phase.
func (s *session) newSchedule(interval time.Duration) openloop.Schedule {
	return openloop.NewPeriodicSchedule(max(0, s.getTime()/interval+1)*interval+rand.N(interval), interval)
}
