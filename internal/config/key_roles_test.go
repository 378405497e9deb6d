package config

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

func generateIDs(count int) (ids []identity.PeerID) {
	for range count {
		ids = append(ids, identity.GenerateKey().ID())
	}
	return ids
}

func TestLimitsOfRolesNeverPreventARemoval(t *testing.T) {
	coordinator, err := ParseNamedEndpoint(identity.GenerateKey().ID().String() + "@127.0.0.1:4100")
	if err != nil {
		t.Fatal(err)
	}
	file := &Network{ID: identity.NetworkID{1}, Coordinators: identity.Committee{coordinator.Endpoint}, Operators: generateIDs(2), Parameters: NewProductionParameters()}
	current := NewFirstRevision(file)
	apply := func(refusal string, role KeyRole, keys ...identity.PeerID) {
		t.Helper()
		next, err := NewRoleChange(role, keys...).Apply(current, file, time.Now(), time.Minute)
		if (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Fatalf("role %d for %d keys ends with %v, expected %q", role, len(keys), err, refusal)
		}
		if err == nil {
			if current = (&Revision{}); codec.Decode(codec.Encode(next), current) != nil || !slices.Equal(current.Roles, next.Roles) {
				t.Fatalf("the roles %v are decoded as %v", next.Roles, current.Roles)
			}
		}
	}
	added := generateIDs(MaxOperatorCount)
	apply("258 operators", KeyRoleOperator, added...)
	apply("", KeyRoleOnCall, added...)
	apply("which is the limit", KeyRoleOnCall, generateIDs(1)...)
	apply("", KeyRoleOperator, added[0])
	apply("", KeyRoleNone, file.Operators[0], added[1])
	if operators := current.Roles.SelectOperators(file.Operators); current.ChangesKeys || !slices.Equal(operators, []identity.PeerID{file.Operators[1], added[0]}) {
		t.Errorf("the operators are %v, and ChangesKeys is %t after a removal", operators, current.ChangesKeys)
	}
}
