package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/lab/echo"
)

// maxEchoRate bounds the memory for the requests of a measurement.
const maxEchoRate = 100_000

func newEchoCommand() *cobra.Command {
	var hosts []string
	var port uint16
	var config echo.Config
	command := &cobra.Command{
		Use:   "echo",
		Short: "Measure loss and round trips between machines with plain UDP, and print one JSON line for echo-report",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Addresses, err = resolveDistinctHosts(command.Context(), hosts, port); err == nil {
				err = validateEchoConfig(config)
			}
			if err != nil {
				return inputError{err}
			}
			socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(config.Addresses[config.Index]))
			if err != nil {
				return err
			}
			result, err := echo.Measure(command.Context(), socket, config)
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(result)
		},
	}
	addHostFlags(command, &hosts, &config.Index, &config.Start, "run on each of these `HOSTS`, named alike on all of them")
	command.MarkFlagsOneRequired("hosts")
	set := command.Flags()
	set.Uint16Var(&port, "port", 4099, "the UDP port of every host")
	set.DurationVar(&config.Duration, "duration", time.Minute, "how long to send requests")
	set.DurationVar(&config.Timeout, "timeout", 10*time.Second, "when a request counts as lost")
	set.DurationVar(&config.IdleTime, "idle-time", 30*time.Second, "the time without a packet to a host after which a request counts as a first one")
	set.Float64Var(&config.Rate, "rate", 20, "requests a second from this machine, each to a random other")
	set.IntVar(&config.PacketSize, "size", 512, "the `BYTES` of a request and of its reply")
	return command
}

func resolveDistinctHosts(ctx context.Context, hosts []string, port uint16) (addresses []netip.AddrPort, err error) {
	if port == 0 {
		return nil, errors.New("--port is 0, expected 1 to 65535")
	}
	for _, host := range hosts {
		ip, err := resolveHost(ctx, host)
		if err != nil {
			return nil, err
		}
		address := netip.AddrPortFrom(ip, port)
		if slices.Contains(addresses, address) {
			return nil, fmt.Errorf("--hosts has the address %v twice", ip)
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

func validateEchoConfig(config echo.Config) error {
	switch hostCount := len(config.Addresses); {
	case hostCount < 2:
		return fmt.Errorf("--hosts has %d hosts, expected at least 2", hostCount)
	case config.Index < 0 || config.Index >= hostCount:
		return fmt.Errorf("--index is %d, expected 0 to %d", config.Index, hostCount-1)
	case !(config.Rate > 0 && config.Rate <= maxEchoRate):
		return fmt.Errorf("--rate is %g, expected more than 0 and at most %d", config.Rate, maxEchoRate)
	case config.PacketSize < echo.MinPacketSize || config.PacketSize > echo.MaxPacketSize:
		return fmt.Errorf("--size is %d, expected %d to %d", config.PacketSize, echo.MinPacketSize, echo.MaxPacketSize)
	case min(config.Duration, config.Timeout, config.IdleTime) <= 0:
		return fmt.Errorf("--duration, --timeout and --idle-time are %v, %v and %v, expected more than 0", config.Duration, config.Timeout, config.IdleTime)
	}
	return validateStartTime(config.Start)
}

func newEchoReportCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "echo-report FILE...",
		Short: "Merge the JSON lines that the machines of one echo measurement printed",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			var results []echo.Result
			for _, path := range paths {
				fileResults, err := readEchoResults(path)
				if err != nil {
					return inputError{fmt.Errorf("%s: %w", path, err)}
				}
				results = append(results, fileResults...)
			}
			report, err := echo.NewReport(results)
			if err != nil {
				return inputError{err}
			}
			return printReport(command, report, false, true)
		},
	}
}

func readEchoResults(path string) (results []echo.Result, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for decoder := json.NewDecoder(file); ; {
		var result echo.Result
		if err := decoder.Decode(&result); errors.Is(err, io.EOF) {
			return results, nil
		} else if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
}
