package driver

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/devnet"
)

// Network is the directory of a development network and the binaries that run it.
type Network struct {
	Binaries  Binaries
	Directory string
}

// GetDevnetArguments returns the arguments of "wayfern devnet SUBCOMMAND" for this network.
func (n Network) GetDevnetArguments(subcommand string, arguments ...string) []string {
	return append([]string{"devnet", subcommand, "--dir", n.Directory}, arguments...)
}

// RunDevnet runs a devnet subcommand, which must succeed.
func (n Network) RunDevnet(ctx context.Context, subcommand string, arguments ...string) (Result, error) {
	return n.Binaries.RunChecked(ctx, devnet.NewVersion, n.GetDevnetArguments(subcommand, arguments...)...)
}

// GetStatus runs "devnet status".
func (n Network) GetStatus(ctx context.Context) (status devnet.Status, err error) {
	result, err := n.RunDevnet(ctx, "status", "--json")
	if err != nil {
		return status, err
	}
	return status, decodeOutput(result, &status)
}

// RunOperatorCommand runs a signed command, such as "migration hold", through
// the API of a running coordinator. The command must succeed.
func (n Network) RunOperatorCommand(ctx context.Context, arguments ...string) (Result, error) {
	status, err := n.GetStatus(ctx)
	if err != nil {
		return Result{}, err
	}
	coordinators := status.Peers.WithRole(config.RoleCoordinator).Running()
	if len(coordinators) == 0 {
		return Result{}, fmt.Errorf("no coordinator of %s is running", n.Directory)
	}
	return n.Binaries.RunChecked(ctx, devnet.NewVersion,
		append(arguments, "--api", coordinators[0].API, "--operator-key", status.OperatorKey)...)
}

func decodeOutput(result Result, value any) error {
	if err := json.Unmarshal([]byte(result.Stdout), value); err != nil {
		return fmt.Errorf("output is not the expected JSON (%w): %v", err, result)
	}
	return nil
}
