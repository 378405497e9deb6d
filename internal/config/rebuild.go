package config

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

// A rebuild starts a new history of the coordinators without a majority of the old one. Its
// revision is signed by an operator and by one surviving coordinator. See journal/rebuild.md.

// Authorization is an operator's signature of a rebuild.
type Authorization struct {
	Operator  identity.PeerID
	Signature identity.Signature
}

// Code implements codec.Value.
func (a *Authorization) Code(c *codec.Codec) {
	a.Operator.Code(c)
	c.Fixed(a.Signature[:])
}

// Replacement gives the index of the coordinator Replaced to another key or address.
type Replacement struct {
	Replaced    identity.PeerID `json:"replaced"`
	Coordinator NamedEndpoint   `json:"coordinator"`
}

// IsRebuild reports whether r is the first revision of a rebuilt history.
func (r *Revision) IsRebuild() bool { return r.RebuildEpoch != 0 && r.Sequence == r.RebuildEpoch }

// NewRebuild returns the unsigned successor of r that starts a history in epoch, which must exceed r.Sequence.
func (r *Revision) NewRebuild(file *Network, epoch uint64, replacements []Replacement) (*Revision, error) {
	next := r.NewSuccessor()
	next.Sequence, next.RebuildEpoch, next.ChangesKeys = epoch, epoch, true
	for count, replacement := range replacements {
		index, added := findCoordinator(r.Coordinators, replacement.Replaced.String()), findCoordinator(r.Coordinators, replacement.Coordinator.Endpoint.ID.String())
		if index < 0 && r.IsRebuild() { // the command is repeated
			index = added
		}
		switch {
		case index < 0:
			return nil, fmt.Errorf("peer id %s is not a coordinator in revision %d", replacement.Replaced, r.Sequence)
		case slices.ContainsFunc(replacements[:count], func(other Replacement) bool { return other.Replaced == replacement.Replaced }):
			return nil, fmt.Errorf("coordinator %s is replaced twice", replacement.Replaced)
		case added >= 0 && added != index:
			return nil, fmt.Errorf("peer id %s is coordinator %d, and cannot take index %d", replacement.Coordinator.Endpoint.ID, added, index)
		}
		next.Coordinators[index] = replacement.Coordinator
	}
	network, err := next.Override(file)
	if err != nil {
		return nil, err
	}
	return next, network.Validate()
}

func (r *Revision) newAuthorizationPreimage(network identity.NetworkID) []byte {
	return network.NewPreimage("rebuild", codec.Func(r.codeSignedFields))
}

// Authorize sets the Authorization of a rebuild.
func (r *Revision) Authorize(network identity.NetworkID, operator identity.Key) {
	r.Authorization = Authorization{operator.ID(), operator.Sign(r.newAuthorizationPreimage(network))}
}

// CheckAuthorization returns an error unless an operator of network has signed the rebuild r.
func (r *Revision) CheckAuthorization(network *Network) error {
	switch a := &r.Authorization; {
	case network.GetKeyRole(a.Operator) != KeyRoleOperator:
		return fmt.Errorf("peer id %s is not an operator in the network file, or a command has changed its role", a.Operator)
	case !a.Operator.Verify(r.newAuthorizationPreimage(network.ID), a.Signature):
		return fmt.Errorf("the rebuild has no valid signature of operator %s for network %s", a.Operator, network.ID)
	}
	return nil
}

// verify checks the signatures of r against the configuration before it.
func (r *Revision) verify(network *Network) error {
	preimage := r.NewPreimage(network.ID)
	switch {
	case !r.IsRebuild():
		return network.Coordinators.Verify(preimage, r.Certificate)
	case !network.Coordinators.HasSigner(preimage, r.Certificate):
		return errors.New("the rebuild has no valid signature of a coordinator")
	}
	return r.CheckAuthorization(network)
}

// GetHistoryID replaces ID in the signatures of views, policies and timestamps, so that
// those of one history are invalid in every other.
func (n *Network) GetHistoryID() identity.NetworkID { return ComputeHistoryID(n.ID, n.RebuildEpoch) }

// ComputeHistoryID returns Network.GetHistoryID for the history that began in rebuildEpoch.
func ComputeHistoryID(network identity.NetworkID, rebuildEpoch uint64) (id identity.NetworkID) {
	if rebuildEpoch == 0 {
		return network
	}
	digest := network.ComputeHash("history", codec.Encode(codec.Func(func(c *codec.Codec) { codec.Uint(c, &rebuildEpoch) })))
	copy(id[:], digest[:])
	return id
}
