package simulation

import (
	"log/slog"
	"net/netip"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/policy"
)

// resolveDelay is the time that the lookup of a host name takes.
const resolveDelay = 5 * time.Millisecond

func (c *Cluster) newResolver(h host.Host, live *config.Network, logger *slog.Logger) host.Host {
	return membership.NewResolver(h, live, func(name string, done func([]netip.Addr, error)) {
		h.AfterFunc(resolveDelay, func() { done(c.LookupHost(name)) })
	}, logger)
}

// Configure runs an operator's change. Its revision takes effect some epochs later.
func (c *Cluster) Configure(change config.Change) error {
	return c.ExecuteCommand(policy.Command{Kind: policy.CommandConfigure, Change: &change})
}

// NewCoordinator returns a coordinator that is not running and that no revision lists yet.
func (c *Cluster) NewCoordinator() *Node {
	return c.newNode(c.newKey(), config.RoleCoordinator, NewVersion)
}

// SetObservedCoordinators gives the operator's machine the coordinators of a later network file.
func (c *Cluster) SetObservedCoordinators(file *config.Network) {
	c.observer = membership.NewClient(c.AddHost(c.newEndpoint(c.newKey())), &file.Coordinators)
}
