package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/runner"
	"github.com/wayfern/wayfern/lab/scenario"
)

// shareFlags place this process among the machines of a run.
type shareFlags struct {
	hosts     []string
	firstPort uint16
	share     runner.Share
}

func (f *shareFlags) addTo(command *cobra.Command) {
	set := command.Flags()
	set.StringSliceVar(&f.hosts, "hosts", nil, "run one share of the scenario on each of these `HOSTS`, named alike on all of them")
	set.IntVar(&f.share.Index, "index", 0, "the index of this machine in --hosts")
	set.IntVar(&f.share.DedicatedCount, "dedicated", 0, "how many of the first hosts run only coordinators")
	set.TimeVar(&f.share.Origin, "start-at", time.Time{}, []string{time.RFC3339}, "the `TIME`, in RFC 3339, at which all machines start")
	set.Uint16Var(&f.firstPort, "first-port", 4100, "the first of the UDP ports that the nodes of each host use")
	set.DurationVar(&f.share.ClockUncertainty, "clock-uncertainty", 100*time.Millisecond, "the largest difference between the clocks of two hosts")
	command.MarkFlagsRequiredTogether("hosts", "index", "start-at")
	command.MarkFlagsMutuallyExclusive("hosts", "simulate")
}

// resolve returns this machine's share of s, and where its nodes and the coordinators listen.
func (f *shareFlags) resolve(ctx context.Context, s *scenario.Scenario) (*runner.Share, *fleet.Placement, error) {
	f.share.MachineCount = len(f.hosts)
	if err := f.share.Validate(s); err != nil {
		return nil, nil, err
	}
	if delay := time.Since(f.share.Origin); delay > 0 {
		return nil, nil, fmt.Errorf("--start-at was %v ago, expected a time in the future", delay.Round(time.Millisecond))
	}
	var defects []error
	getAddress := func(machine, portOffset int) netip.AddrPort {
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", f.hosts[machine])
		if err != nil {
			defects = append(defects, fmt.Errorf("--hosts: %w", err))
			return netip.AddrPort{}
		}
		return netip.AddrPortFrom(addresses[0].Unmap(), f.firstPort+uint16(portOffset))
	}
	placement := &fleet.Placement{FirstAddress: getAddress(f.share.Index, s.GetCoordinatorCount())}
	for index := range s.GetCoordinatorCount() {
		placement.Coordinators = append(placement.Coordinators, getAddress(f.share.GetCoordinatorMachine(index), index))
	}
	return &f.share, placement, errors.Join(defects...)
}
