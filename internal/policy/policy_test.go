package policy

import (
	"bytes"
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

const (
	none keyspace.Versions = iota
	v1
	v2
	both
)

func TestKeyspacesOfEachPhase(t *testing.T) {
	for name, testCase := range map[string]struct {
		policy *Policy
		// reads and writes are for software of versions 1 and 2.
		reads, writes [2]keyspace.Versions
		// proves is for absence in none, v1, v2 and both.
		proves [4]bool
	}{
		"genesis":                   {NewGenesis(), [2]keyspace.Versions{v1, both}, [2]keyspace.Versions{v1, both}, [4]bool{false, true, false, true}},
		"prefer-new, v2 incomplete": {&Policy{Required: both, Complete: v1, Populated: both}, [2]keyspace.Versions{v1, both}, [2]keyspace.Versions{both, both}, [4]bool{false, true, false, true}},
		"prefer-new, v2 complete":   {&Policy{Required: both, Complete: both, Populated: both}, [2]keyspace.Versions{v1, v2}, [2]keyspace.Versions{both, both}, [4]bool{false, true, true, true}},
		"new-only, v2 incomplete":   {&Policy{Required: v2, Complete: none, Populated: both}, [2]keyspace.Versions{both, both}, [2]keyspace.Versions{v2, v2}, [4]bool{false, false, false, true}},
		"after a step back":         {&Policy{Required: both, Complete: v2, Populated: both}, [2]keyspace.Versions{both, v2}, [2]keyspace.Versions{both, both}, [4]bool{false, false, true, true}},
	} {
		p := testCase.policy
		reads, writes := [2]keyspace.Versions{p.GetReadKeyspaces(1), p.GetReadKeyspaces(2)}, [2]keyspace.Versions{p.GetWriteKeyspaces(1), p.GetWriteKeyspaces(2)}
		proves := [4]bool{p.ProvesAbsence(none), p.ProvesAbsence(v1), p.ProvesAbsence(v2), p.ProvesAbsence(both)}
		if reads != testCase.reads || writes != testCase.writes || proves != testCase.proves {
			t.Errorf("%s: reads %v, writes %v and proves %v, expected %v, %v and %v", name, reads, writes, proves, testCase.reads, testCase.writes, testCase.proves)
		}
	}
}

func TestPreimageCoversAllButCertificate(t *testing.T) {
	for name, change := range map[string]func(*Policy){
		"sequence":         func(p *Policy) { p.Sequence++ },
		"min read version": func(p *Policy) { p.MinReadVersion++ },
		"required":         func(p *Policy) { p.Required = both },
		"complete":         func(p *Policy) { p.Complete = both },
		"populated":        func(p *Policy) { p.Populated = both },
		"extension":        func(p *Policy) { p.Extension = []byte{0} },
		"certificate":      func(p *Policy) { p.Certificate = identity.Certificate{{}} },
	} {
		changed := NewGenesis()
		change(changed)
		if isEqual := bytes.Equal(changed.NewPreimage(identity.NetworkID{}), NewGenesis().NewPreimage(identity.NetworkID{})); isEqual != (name == "certificate") {
			t.Errorf("%s is signed: %t", name, !isEqual)
		}
	}
}

func TestCommandSignatureCoversAllFields(t *testing.T) {
	network, signed := identity.NetworkID{1}, Command{Kind: CommandHold, Sequence: 1}
	if signed.Sign(network, identity.GenerateKey()); !signed.Verify(network) || signed.Verify(identity.NetworkID{2}) {
		t.Fatal("the command must verify in its own network only")
	}
	for name, change := range map[string]func(*Command){
		"kind":     func(c *Command) { c.Kind = CommandWaive },
		"prefix":   func(c *Command) { c.Prefix = c.Prefix.Child(0) },
		"sequence": func(c *Command) { c.Sequence++ },
		"operator": func(c *Command) { c.Operator = identity.GenerateKey().ID() },
	} {
		changed := signed
		if change(&changed); changed.Verify(network) {
			t.Errorf("the command verifies with another %s", name)
		}
	}
}
