package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wayfern/wayfern/lab/history"
)

const (
	// firstAbsentContent and all higher numbers are never announced.
	firstAbsentContent history.Content = 1 << 31
	// recentSlotCount is the number of latest announce slots that get half of
	// the lookups for announced content, since a crash endangers them most.
	recentSlotCount = 20
)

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
	chooseContent := func(scheduled history.Time) history.Content {
		if rand.Float64() < options.absentShare {
			return firstAbsentContent + rand.N(firstAbsentContent)
		}
		latestSlot := int64(scheduled / options.announceInterval)
		slotCount := latestSlot + 1
		if rand.N(2) == 0 {
			slotCount = min(slotCount, recentSlotCount)
		}
		return s.getContent(clients[rand.N(len(clients))], latestSlot-rand.N(slotCount))
	}
	callContext := context.WithoutCancel(ctx)
	var schedules sync.WaitGroup
	for _, p := range peers {
		schedules.Go(func() {
			s.runSchedule(ctx, options.announceInterval, rand.N(options.announceInterval), func(slot int64, _ history.Time) {
				s.announceContent(callContext, p, s.getContent(p, slot), options.shouldWithdraw)
			})
		})
		schedules.Go(func() {
			s.runSchedule(ctx, options.lookupInterval, rand.N(options.lookupInterval), func(_ int64, scheduled history.Time) {
				s.findContent(callContext, p, chooseContent(scheduled), scheduled)
			})
		})
	}
	schedules.Wait()
	return nil
}
