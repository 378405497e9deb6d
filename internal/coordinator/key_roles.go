package coordinator

import (
	"fmt"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

// getKeyRole returns the role that the last signed command about id has given it. A key that no
// command has named follows the network files, which is how a network recovers from a lost or stolen key.
func (c *Coordinator) getKeyRole(id identity.PeerID) config.KeyRole {
	role, isAssigned := c.network.Roles.Find(id)
	if !isAssigned && c.isListedOperator(id) {
		return config.KeyRoleOperator
	}
	return role
}

func (c *Coordinator) isOperator(id identity.PeerID) bool {
	return c.getKeyRole(id) == config.KeyRoleOperator
}

// checkSigner fails unless the role of the command's key allows its kind.
func (c *Coordinator) checkSigner(command *policy.Command) *wire.Failure {
	role := c.getKeyRole(command.Operator)
	switch _, isAssigned := c.network.Roles.Find(command.Operator); {
	case role == config.KeyRoleOperator:
		return nil
	case role == config.KeyRoleOnCall && (command.Kind == policy.CommandDeclareCrashed || command.Kind == policy.CommandDeclareServersCrashed):
		return nil
	case role == config.KeyRoleOnCall:
		return wire.NewFailure(wire.FailureForbidden, "peer id %s is an on-call key, which may sign only declare-crashed, not %s", command.Operator, command.Kind)
	case isAssigned:
		return wire.NewFailure(wire.FailureForbidden, "peer id %s is not an operator: a command has removed it", command.Operator)
	}
	return wire.NewFailure(wire.FailureForbidden, "peer id %s is not an operator in the network files of a majority of the coordinators", command.Operator)
}

// checkAssignments keeps the signer an operator, so that no command leaves the network without a key that works.
func checkAssignments(command *policy.Command) error {
	assignments, err := command.Change.ListAssignments()
	for _, assignment := range assignments {
		if assignment.ID == command.Operator && assignment.Role != config.KeyRoleOperator {
			return fmt.Errorf("operator %s cannot give up its own role; sign the command with another operator's key", command.Operator)
		}
	}
	return err
}
