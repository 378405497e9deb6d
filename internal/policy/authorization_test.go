package policy

import (
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
)

func TestCensusAuthorizationBindsItsOperatorDelegateNetworkAndTime(t *testing.T) {
	operator, onCall, removed, delegate, now := identity.GenerateKey(), identity.GenerateKey(), identity.GenerateKey(), identity.PeerID{1}, time.Now()
	network := &config.Network{ID: identity.NetworkID{1}, Parameters: config.NewProductionParameters(), Operators: []identity.PeerID{operator.ID(), removed.ID()}}
	network.Roles = config.RoleAssignments{{ID: onCall.ID(), Role: config.KeyRoleOnCall}, {ID: removed.ID(), Role: config.KeyRoleNone}}
	valid, redirected := NewCensusAuthorization(network.ID, operator, delegate, now), NewCensusAuthorization(network.ID, operator, identity.PeerID{2}, now)
	if err := valid.Check(network, delegate, now); err != nil {
		t.Fatal(err)
	}
	redirected.Delegate = delegate
	for name, test := range map[string]struct {
		authorization CensusAuthorization
		expected      string
	}{
		"other delegate":   {NewCensusAuthorization(network.ID, operator, identity.PeerID{2}, now), "is for peer id"},
		"changed delegate": {redirected, "no valid signature"},
		"other network":    {NewCensusAuthorization(identity.NetworkID{2}, operator, delegate, now), "no valid signature"},
		"expired":          {NewCensusAuthorization(network.ID, operator, delegate, now.Add(-time.Hour)), "check the clocks"},
		"future":           {NewCensusAuthorization(network.ID, operator, delegate, now.Add(time.Hour)), "check the clocks"},
		"on-call key":      {NewCensusAuthorization(network.ID, onCall, delegate, now), "not an operator"},
		"removed key":      {NewCensusAuthorization(network.ID, removed, delegate, now), "not an operator"},
		"unknown key":      {NewCensusAuthorization(network.ID, identity.GenerateKey(), delegate, now), "not an operator"},
	} {
		if err := test.authorization.Check(network, delegate, now); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: the error is %v, expected %q", name, err, test.expected)
		}
	}
}
