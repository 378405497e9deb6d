package policy

import (
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
)

// CensusAuthorizationLifetime is far above the time that one process takes to ask 60,000 servers.
const CensusAuthorizationLifetime = 15 * time.Minute

// CensusAuthorization is an operator's permission for one process to ask the servers about their old clients.
type CensusAuthorization struct {
	// Delegate must be the authenticated caller, so a server that receives the authorization cannot use it.
	Delegate identity.PeerID
	// IssueTime is in Unix milliseconds.
	IssueTime int64
	Operator  identity.PeerID
	Signature identity.Signature
}

// NewCensusAuthorization signs a permission for delegate.
func NewCensusAuthorization(network identity.NetworkID, operator identity.Key, delegate identity.PeerID, now time.Time) CensusAuthorization {
	a := CensusAuthorization{Delegate: delegate, IssueTime: now.UnixMilli(), Operator: operator.ID()}
	a.Signature = operator.Sign(a.newPreimage(network))
	return a
}

func (a *CensusAuthorization) codeSignedFields(c *codec.Codec) {
	a.Delegate.Code(c)
	codec.Uint(c, &a.IssueTime)
	a.Operator.Code(c)
}

// Code implements codec.Value.
func (a *CensusAuthorization) Code(c *codec.Codec) {
	a.codeSignedFields(c)
	c.Fixed(a.Signature[:])
}

func (a *CensusAuthorization) newPreimage(network identity.NetworkID) []byte {
	return network.NewPreimage("census authorization", codec.Func(a.codeSignedFields))
}

// Check returns an error unless an operator of network has lately signed the authorization for caller.
func (a *CensusAuthorization) Check(network *config.Network, caller identity.PeerID, now time.Time) error {
	switch age := now.Sub(time.UnixMilli(a.IssueTime)); {
	case a.Delegate != caller:
		return fmt.Errorf("the authorization is for peer id %s, not %s", a.Delegate, caller)
	case age < -network.ClockTolerance || age > CensusAuthorizationLifetime+network.ClockTolerance:
		return fmt.Errorf("the authorization has the age %s, expected 0s to %s; check the clocks", age.Round(time.Second), CensusAuthorizationLifetime)
	case network.GetKeyRole(a.Operator) != config.KeyRoleOperator:
		return fmt.Errorf("peer id %s is not an operator", a.Operator)
	case !a.Operator.Verify(a.newPreimage(network.ID), a.Signature):
		return fmt.Errorf("the authorization has no valid signature of operator %s for network %s", a.Operator, network.ID)
	}
	return nil
}
