// Package cli implements the commands that wayfern and wayfern-v1 have in common.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/policy"
)

// Program is what distinguishes one binary from the other.
type Program struct {
	Name     string
	Software peer.Software
	// NewGovernor is nil if the binary's coordinators never change the policy.
	NewGovernor func(*config.Parameters) policy.Governor
	// GovernorCollector and StatusPanel show the governor's state. They are nil without one.
	GovernorCollector node.GovernorCollector
	StatusPanel       []byte
	// Commands are added to the common ones.
	Commands []*cobra.Command
}

// NewRootCommand returns the command tree of program, to be run once by Execute.
func NewRootCommand(program Program) *cobra.Command {
	program.Software.Release = getBuildVersion()
	root := &cobra.Command{
		Use:           program.Name,
		Short:         "Announce and find the providers of content ids",
		Version:       fmt.Sprintf("%s (protocol version %d)", getBuildVersion(), program.Software.Version()),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(
		newInitCommand(), newServeCommand(program), newConfigCommand(), newAcceptCopyCommand(),
		newProvideCommand(program), newUnprovideCommand(), newFindCommand(), newStatusCommand(),
		newMembershipCommand(), newNetworkCommand(), newCertificateCommand(), devnet.NewCommand(),
	)
	root.AddCommand(program.Commands...)
	if program.Software.Version() == keyspace.BaseVersion {
		enableUpgradeWarnings(root)
	}
	return root
}

// releaseVersion is set by the linker in a release.
var releaseVersion string

func getBuildVersion() string {
	if releaseVersion != "" {
		return releaseVersion
	}
	if info, exists := debug.ReadBuildInfo(); exists && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

// Main runs program with the arguments of the process, and exits. The first
// SIGINT or SIGTERM cancels the command's context; the second exits at once.
func Main(program Program) {
	ctx, cancel := context.WithCancel(context.Background())
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		<-signals
		cancel()
		<-signals
		os.Exit(ExitError)
	}()
	os.Exit(Execute(ctx, NewRootCommand(program)))
}
