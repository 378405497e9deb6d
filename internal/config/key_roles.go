package config

import (
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

// KeyRole is what a key may sign.
type KeyRole uint8

// The roles. Their values are stored.
const (
	// KeyRoleNone may sign nothing.
	KeyRoleNone KeyRole = iota
	// KeyRoleOnCall may declare crashes, and nothing else.
	KeyRoleOnCall
	// KeyRoleOperator may sign every command.
	KeyRoleOperator
)

// maxAssignmentCount leaves room to remove every operator of a file after MaxOperatorCount assignments.
const maxAssignmentCount = 2 * MaxOperatorCount

// roleKeys has the key of Change.Parameters that assigns each role.
var roleKeys = []string{KeyRoleNone: "remove_operator", KeyRoleOnCall: "add_on_call_key", KeyRoleOperator: "add_operator"}

// RoleAssignment is the role that the last signed command about a key has given it. It overrides
// every network file, so a removed key keeps its assignment.
type RoleAssignment struct {
	ID   identity.PeerID
	Role KeyRole
}

// Code implements codec.Value.
func (a *RoleAssignment) Code(c *codec.Codec) {
	a.ID.Code(c)
	codec.Uint(c, &a.Role)
}

// RoleAssignments has each key at most once. It is immutable once shared.
type RoleAssignments []RoleAssignment

// Find returns the role of id, if a command has assigned one.
func (list RoleAssignments) Find(id identity.PeerID) (role KeyRole, isAssigned bool) {
	if index := slices.IndexFunc(list, func(a RoleAssignment) bool { return a.ID == id }); index >= 0 {
		return list[index].Role, true
	}
	return KeyRoleNone, false
}

// ListKeys returns the keys that have been assigned role. The result is not nil.
func (list RoleAssignments) ListKeys(role KeyRole) []identity.PeerID {
	keys := []identity.PeerID{}
	for _, assignment := range list {
		if assignment.Role == role {
			keys = append(keys, assignment.ID)
		}
	}
	return keys
}

// SelectOperators returns the operators in force, given those of the network files.
func (list RoleAssignments) SelectOperators(listed []identity.PeerID) []identity.PeerID {
	unassigned := slices.DeleteFunc(slices.Clone(listed), func(id identity.PeerID) bool {
		_, isAssigned := list.Find(id)
		return isAssigned
	})
	return append(unassigned, list.ListKeys(KeyRoleOperator)...)
}

// GetKeyRole returns the assigned role of id, or else the one that n.Operators gives it.
func (n *Network) GetKeyRole(id identity.PeerID) KeyRole {
	role, isAssigned := n.Roles.Find(id)
	if !isAssigned && slices.Contains(n.Operators, id) {
		return KeyRoleOperator
	}
	return role
}

// NewRoleChange returns a change that gives role to keys.
func NewRoleChange(role KeyRole, keys ...identity.PeerID) *Change {
	change := &Change{}
	for _, id := range keys {
		change.Parameters = append(change.Parameters, Parameter{roleKeys[role], id.String()})
	}
	return change
}

func isRoleKey(key string) bool { return slices.Contains(roleKeys, key) }

// ListAssignments returns the roles that change assigns, in order.
func (change *Change) ListAssignments() (assignments RoleAssignments, err error) {
	for _, parameter := range change.Parameters {
		if role := slices.Index(roleKeys, parameter.Key); role >= 0 {
			id, err := identity.ParsePeerID(parameter.Value)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", parameter.Key, err)
			}
			assignments = append(assignments, RoleAssignment{id, KeyRole(role)})
		}
	}
	return assignments, nil
}

func (change *Change) assignRoles(next *Revision) error {
	assignments, err := change.ListAssignments()
	for _, assignment := range assignments {
		previous, isAssigned := next.Roles.Find(assignment.ID)
		if count := len(next.Roles); !isAssigned && (count >= maxAssignmentCount || count >= MaxOperatorCount && assignment.Role != KeyRoleNone) {
			return fmt.Errorf("commands have named %d keys, which is the limit; reuse a removed one, or edit operators in the coordinators' files", count)
		}
		// A peer that follows from an earlier file needs this revision to verify a rebuild by the new operator.
		next.ChangesKeys = next.ChangesKeys || assignment.Role == KeyRoleOperator && previous != KeyRoleOperator
		next.Roles = append(slices.DeleteFunc(slices.Clone(next.Roles), func(a RoleAssignment) bool { return a.ID == assignment.ID }), assignment)
	}
	return err
}
