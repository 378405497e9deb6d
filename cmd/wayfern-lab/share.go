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
	addHostFlags(command, &f.hosts, &f.share.Index, &f.share.Origin, "run one share of the scenario on each of these `HOSTS`, named alike on all of them")
	set := command.Flags()
	set.IntVar(&f.share.DedicatedCount, "dedicated", 0, "how many of the first hosts run only coordinators")
	set.Uint16Var(&f.firstPort, "first-port", 4100, "the first of the UDP ports that the nodes of each host use")
	set.DurationVar(&f.share.ClockUncertainty, "clock-uncertainty", 100*time.Millisecond, "the largest difference between the clocks of two hosts")
	command.MarkFlagsMutuallyExclusive("hosts", "simulate")
}

func addHostFlags(command *cobra.Command, hosts *[]string, index *int, startTime *time.Time, hostsUsage string) {
	set := command.Flags()
	set.StringSliceVar(hosts, "hosts", nil, hostsUsage)
	set.IntVar(index, "index", 0, "the index of this machine in --hosts")
	set.TimeVar(startTime, "start-at", time.Time{}, []string{time.RFC3339}, "the `TIME`, in RFC 3339, at which all machines start")
	command.MarkFlagsRequiredTogether("hosts", "index", "start-at")
}

func validateStartTime(startTime time.Time) error {
	if delay := time.Since(startTime); delay > 0 {
		return fmt.Errorf("--start-at was %v ago, expected a time in the future", delay.Round(time.Millisecond))
	}
	return nil
}

func resolveHost(ctx context.Context, host string) (netip.Addr, error) {
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return netip.Addr{}, fmt.Errorf("--hosts: %w", err)
	}
	return addresses[0].Unmap(), nil
}

// resolve returns this machine's share of s, and where its nodes and the coordinators listen.
func (f *shareFlags) resolve(ctx context.Context, s *scenario.Scenario) (*runner.Share, *fleet.Placement, error) {
	f.share.MachineCount = len(f.hosts)
	if err := f.share.Validate(s); err != nil {
		return nil, nil, err
	}
	if err := validateStartTime(f.share.Origin); err != nil {
		return nil, nil, err
	}
	var defects []error
	getAddress := func(machine, portOffset int) netip.AddrPort {
		ip, err := resolveHost(ctx, f.hosts[machine])
		defects = append(defects, err)
		return netip.AddrPortFrom(ip, f.firstPort+uint16(portOffset))
	}
	placement := &fleet.Placement{FirstAddress: getAddress(f.share.Index, s.GetCoordinatorCount())}
	for index := range s.GetCoordinatorCount() {
		placement.Coordinators = append(placement.Coordinators, getAddress(f.share.GetCoordinatorMachine(index), index))
	}
	return &f.share, placement, errors.Join(defects...)
}
