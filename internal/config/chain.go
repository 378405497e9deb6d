package config

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

// MaxRevisionCount bounds a list of revisions, and so the changes of a network's coordinators.
const MaxRevisionCount = 256

// Revisions is the latest revision, after the earlier ones that change the keys.
// That is all that a peer needs to follow from any earlier file.
type Revisions []*Revision

// Code implements codec.Value.
func (list *Revisions) Code(c *codec.Codec) {
	codec.Pointers(c, (*[]*Revision)(list), MaxRevisionCount)
}

// GetLatest returns the last revision, or nil.
func (list Revisions) GetLatest() *Revision {
	if len(list) == 0 {
		return nil
	}
	return list[len(list)-1]
}

// GetSequence returns that of the last revision, or 0.
func (list Revisions) GetSequence() uint64 {
	if len(list) == 0 {
		return 0
	}
	return list.GetLatest().Sequence
}

// SelectAfter returns the revisions with a higher sequence.
func (list Revisions) SelectAfter(sequence uint64) Revisions {
	if sequence >= list.GetSequence() {
		return nil
	}
	return list[slices.IndexFunc(list, func(r *Revision) bool { return r.Sequence > sequence }):]
}

// Extend returns latest after those of list that its links reach.
func (list Revisions) Extend(latest *Revision) Revisions {
	extended := Revisions{latest}
	for _, r := range slices.Backward(list) {
		if r.ChangesKeys && bytes.Equal(r.computeDigest(), extended.GetLatest().Link) {
			extended = append(extended, r)
		}
	}
	slices.Reverse(extended)
	return extended
}

// Chain follows the revisions of a network from a network file.
type Chain struct {
	file      *Network
	revisions Revisions
	// network is file as the latest revision overrides it.
	network *Network
}

// NewChain returns a chain without revisions.
func NewChain(file *Network) *Chain {
	clone := file.Clone()
	return &Chain{file: clone, network: clone}
}

// GetFile returns the network file, which must not be modified.
func (c *Chain) GetFile() *Network { return c.file }

// GetNetwork returns the configuration in force, which must not be modified.
func (c *Chain) GetNetwork() *Network { return c.network }

// GetRevisions returns the verified revisions.
func (c *Chain) GetRevisions() Revisions { return c.revisions }

func (c *Chain) isNewer(r *Revision) bool {
	return r.Sequence > c.revisions.GetSequence() && r.Sequence >= c.file.Revision
}

// Follow adopts the newest of received that a sequence of certificates leads to,
// and reports whether there is one.
func (c *Chain) Follow(received Revisions) (isAdopted bool) {
	for index, r := range received {
		if c.isNewer(r) && r.verify(c.network) == nil {
			isAdopted = c.Adopt(slices.Concat(c.revisions, received[:index]).Extend(r)) || isAdopted
		}
	}
	return isAdopted
}

// Adopt is Follow for revisions that need no verification.
func (c *Chain) Adopt(trusted Revisions) bool {
	if len(trusted) == 0 || !c.isNewer(trusted.GetLatest()) {
		return false
	}
	network, err := trusted.GetLatest().Override(c.file)
	if err != nil { // coordinators commit only what they can read
		return false
	}
	c.revisions, c.network = trusted, network
	return true
}

// ListOverrides describes each value of the network file that is not in force.
func (c *Chain) ListOverrides() (overrides []string) {
	compare := func(name, inFile, inForce string) {
		if inFile != inForce {
			overrides = append(overrides, fmt.Sprintf("%s is %s in the network, not %s as in the network file", name, inForce, inFile))
		}
	}
	compare("the number of coordinators", strconv.Itoa(len(c.file.Coordinators)), strconv.Itoa(len(c.network.Coordinators)))
	inFile := c.file.NameEndpoints(c.file.Coordinators)
	for index, inForce := range c.network.NameEndpoints(c.network.Coordinators)[:min(len(inFile), len(c.network.Coordinators))] {
		compare(fmt.Sprintf("coordinator %d", index), inFile[index].String(), inForce.String())
	}
	fileParameters := c.file.ListParameters()
	for index, inForce := range c.network.ListParameters() {
		compare(inForce.Key, fileParameters[index].Value, inForce.Value)
	}
	return overrides
}

// Assign gives the live configuration n the coordinators and parameters of source.
// It keeps the addresses that unchanged host names have resolved to.
func (n *Network) Assign(source *Network) {
	coordinators := slices.Clone(source.Coordinators)
	for index, coordinator := range coordinators {
		name, hasName := source.HostNames[coordinator.ID]
		if known := slices.IndexFunc(n.Coordinators, func(e identity.Endpoint) bool { return e.ID == coordinator.ID }); hasName && known >= 0 && name == n.HostNames[coordinator.ID] {
			coordinators[index] = n.Coordinators[known]
		}
	}
	n.Coordinators, n.RebuildEpoch, n.Roles = coordinators, source.RebuildEpoch, source.Roles
	n.Revision, n.RetainedExpiry, n.HostNames, n.Parameters = source.Revision, source.RetainedExpiry, source.HostNames, source.Parameters
}
