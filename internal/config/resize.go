package config

import (
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
)

const (
	additionKey = "add_coordinator"
	removalKey  = "remove_coordinator"
)

// NewAddition returns a change that appends coordinators.
func NewAddition(coordinators ...NamedEndpoint) *Change {
	change := &Change{}
	for _, coordinator := range coordinators {
		change.Parameters = append(change.Parameters, Parameter{additionKey, coordinator.String()})
	}
	return change
}

// NewRemoval returns a change that removes the last coordinator, which must have id.
func NewRemoval(id identity.PeerID) *Change {
	return &Change{Parameters: []Parameter{{removalKey, id.String()}}}
}

// findCoordinator returns the index of the peer id with the text form id, or -1.
func findCoordinator(coordinators []NamedEndpoint, id string) int {
	return slices.IndexFunc(coordinators, func(e NamedEndpoint) bool { return e.Endpoint.ID.String() == id })
}

// resizeCommittee changes only the end of the list, because Raft ids and certificates have the indexes.
func (change *Change) resizeCommittee(next *Revision) error {
	oldCount := len(next.Coordinators)
	for _, parameter := range change.Parameters {
		switch parameter.Key {
		case additionKey:
			added, err := ParseNamedEndpoint(parameter.Value)
			if err != nil {
				return err
			}
			next.Coordinators, next.ChangesKeys = append(next.Coordinators, added), true
		case removalKey:
			if err := checkRemoval(next.Coordinators, parameter.Value); err != nil {
				return err
			}
			next.Coordinators, next.ChangesKeys = next.Coordinators[:len(next.Coordinators)-1], true
		}
	}
	if count := len(next.Coordinators); identity.GetMajority(count) > oldCount {
		return fmt.Errorf("a majority of %d coordinators is %d, and only the present %d can sign the change; one command adds at most %d", count, identity.GetMajority(count), oldCount, oldCount-1)
	}
	return nil
}

func checkRemoval(coordinators []NamedEndpoint, id string) error {
	switch index, last := findCoordinator(coordinators, id), len(coordinators)-1; {
	case index < 0:
		return fmt.Errorf("peer id %s is not a coordinator of this network", id)
	case last < minReplaceableCount:
		return fmt.Errorf("the removal would leave fewer than %d coordinators, which cannot replace a lost key or disk", minReplaceableCount)
	case index != last:
		return fmt.Errorf("only the last coordinator, %s, can be removed, because the others' disks have their indexes; remove it, stop it, let it replace %s, and start it with an empty raft directory and the file of \"network show\"", coordinators[last].Endpoint.ID, id)
	}
	return nil
}
