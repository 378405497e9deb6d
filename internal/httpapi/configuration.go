package httpapi

import (
	"context"
	"net/http"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
)

const configurationPath = "/api/v1/network/configuration"

// Configuration is the configuration in force, as one process knows it.
type Configuration struct {
	// Revision is 0 until the process has heard from the network.
	Revision     uint64                 `json:"revision"`
	Coordinators []config.NamedEndpoint `json:"coordinators"`
	Parameters   map[string]string      `json:"parameters"`
	// Operators is those of the coordinators that answered, as signed commands have changed them.
	Operators  []identity.PeerID `json:"operators"`
	OnCallKeys []identity.PeerID `json:"on_call_keys"`
	// RemovedKeys has those that a command has removed.
	RemovedKeys []identity.PeerID `json:"removed_keys"`
	// File is a network file for new peers and coordinators.
	File string `json:"file"`
}

func (a *api) getConfiguration(r *http.Request) (any, error) {
	network, err := a.process.GetConfiguration(r.Context())
	if err != nil {
		return nil, err
	}
	file, err := config.EncodeNetwork(network)
	response := Configuration{Revision: network.Revision, Coordinators: network.NameEndpoints(network.Coordinators), Parameters: map[string]string{}, Operators: append([]identity.PeerID{}, network.Operators...), File: string(file)}
	response.OnCallKeys, response.RemovedKeys = network.Roles.ListKeys(config.KeyRoleOnCall), network.Roles.ListKeys(config.KeyRoleNone)
	for _, parameter := range network.ListParameters() {
		response.Parameters[parameter.Key] = parameter.Value
	}
	return response, err
}

// GetConfiguration returns the configuration in force.
func (c *Client) GetConfiguration(ctx context.Context) (Configuration, error) {
	return call[Configuration](ctx, c, configurationPath, nil)
}
