package config

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

// minReplaceableCount is the smallest committee whose majority can do without one member.
const minReplaceableCount = 3

// Change is an operator's edit of a running network.
type Change struct {
	// Parameters may also have the keys of NewAddition, NewRemoval and NewRoleChange, which
	// earlier releases refuse as unknown.
	Parameters []Parameter
	// Replacement, if not nil, takes the index of the coordinator Replaced.
	Replacement *NamedEndpoint
	Replaced    identity.PeerID
}

// Code implements codec.Value.
func (change *Change) Code(c *codec.Codec) {
	codec.Slice(c, &change.Parameters, maxParameterCount)
	if codec.Optional(c, &change.Replacement); change.Replacement != nil {
		change.Replaced.Code(c)
	}
}

var actionReplacer = strings.NewReplacer("_coordinator=", " coordinator ", "_operator=", " operator ", "_on_call_key=", " on-call key ")

func (change *Change) String() string {
	var parts []string
	for _, parameter := range change.Parameters {
		parts = append(parts, actionReplacer.Replace(parameter.String()))
	}
	if change.Replacement != nil {
		parts = append(parts, fmt.Sprintf("%s replaces coordinator %s", change.Replacement, change.Replaced))
	}
	return strings.Join(parts, ", ")
}

// Apply returns the successor of current, which must take effect within delay after now.
func (change *Change) Apply(current *Revision, file *Network, now time.Time, delay time.Duration) (*Revision, error) {
	before, err := current.Override(file)
	if err != nil {
		return nil, err
	}
	next := current.NewSuccessor()
	if err := errors.Join(change.setParameters(next), change.replaceCoordinator(next), change.resizeCommittee(next), change.assignRoles(next)); err != nil {
		return nil, err
	}
	after, err := next.Override(file)
	if err != nil {
		return nil, err
	}
	if err := after.Validate(); err != nil {
		return nil, err
	}
	if count := len(after.Roles.SelectOperators(after.Operators)); count > MaxOperatorCount { // no network file could list them
		return nil, fmt.Errorf("the network would have %d operators, expected at most %d", count, MaxOperatorCount)
	}
	if err := change.checkLimits(&after.Parameters, &file.Parameters); err != nil {
		return nil, err
	}
	if promised := newRetention(before.Parameters); promised.Widen(after.Parameters) != after.Parameters {
		// A server accepts records under the old parameters until its write grace ends.
		promised.RecordLifetime = delay + before.GetHorizon()
		next.Retained = newRetention(promised.Widen(current.Retained.Widen(Parameters{})))
		next.Retained.Expiry = max(current.Retained.Expiry, now.Add(promised.RecordLifetime).UnixMilli())
	}
	return next, nil
}

func (change *Change) setParameters(next *Revision) error {
	for index, parameter := range change.Parameters {
		switch err := new(Network).setParameter(parameter); {
		case parameter.Key == additionKey || parameter.Key == removalKey || isRoleKey(parameter.Key):
			continue
		case err != nil:
			return err
		case containsKey(change.Parameters[:index], parameter.Key):
			return fmt.Errorf("%s is set twice", parameter.Key)
		case parameter.Key == "fault_count":
			return errors.New("fault_count is fixed for the life of a network, because a lookup or a copy under one value can miss a record that was confirmed under another")
		case strings.HasPrefix(parameter.Key, "start_"):
			return fmt.Errorf("%s applies only to a new network", parameter.Key)
		}
		next.Parameters = append(slices.DeleteFunc(next.Parameters, func(p Parameter) bool { return p.Key == parameter.Key }), parameter)
	}
	return nil
}

func (change *Change) replaceCoordinator(next *Revision) error {
	if change.Replacement == nil {
		return nil
	}
	index := findCoordinator(next.Coordinators, change.Replaced.String())
	if index < 0 {
		return fmt.Errorf("peer id %s is not a coordinator of this network", change.Replaced)
	}
	next.Coordinators[index], next.ChangesKeys = *change.Replacement, change.Replacement.Endpoint.ID != change.Replaced
	if count := len(next.Coordinators); next.ChangesKeys && count < minReplaceableCount {
		return fmt.Errorf("replacing a key needs %d coordinators, and this network has %d; move the key and the raft directory, and change only the address", minReplaceableCount, count)
	}
	return nil
}

// IsInForce reports whether a configuration has the result of change.
func (change *Change) IsInForce(coordinators []NamedEndpoint, parameters map[string]string, operators, onCallKeys []identity.PeerID) bool {
	isMissing := func(p Parameter) bool {
		isNamed := func(id identity.PeerID) bool { return id.String() == p.Value }
		switch p.Key {
		case roleKeys[KeyRoleOperator]:
			return !slices.ContainsFunc(operators, isNamed)
		case roleKeys[KeyRoleOnCall]:
			return !slices.ContainsFunc(onCallKeys, isNamed)
		case roleKeys[KeyRoleNone]:
			return slices.ContainsFunc(slices.Concat(operators, onCallKeys), isNamed)
		case additionKey:
			return !slices.ContainsFunc(coordinators, func(e NamedEndpoint) bool { return e.String() == p.Value })
		case removalKey:
			return findCoordinator(coordinators, p.Value) >= 0
		}
		return parameters[p.Key] != p.Value
	}
	return (change.Replacement == nil || slices.Contains(coordinators, *change.Replacement)) && !slices.ContainsFunc(change.Parameters, isMissing)
}
