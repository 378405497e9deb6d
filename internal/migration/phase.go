// Package migration moves a network between the v1 and v2 key schemes. It
// measures adoption, applies the gates and plans the policies of each step.
package migration

import (
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
)

const (
	oldVersion keyspace.Version = 1
	newVersion keyspace.Version = 2
)

// Phase is a stage of the migration. Its text form is Policy.Extension.
type Phase uint8

// The phases, in forward order.
const (
	// ServeBoth requires writes in v1.
	ServeBoth Phase = iota
	// PreferNew requires writes in v1 and v2.
	PreferNew
	// NewOnly requires writes in v2 and refuses old readers.
	NewOnly
)

var phaseNames = [...]string{ServeBoth: "serve-both", PreferNew: "prefer-new", NewOnly: "new-only"}

// GetPhase returns the phase whose rules p has.
func GetPhase(p *policy.Policy) (Phase, error) {
	phase, err := GetReportedPhase(p)
	if p.MinReadVersion == NewOnly.getMinReadVersion() {
		phase = NewOnly
	}
	return phase, err
}

// GetReportedPhase returns the phase that p names for statuses. A policy names NewOnly
// only once providers have stopped writing v1. The genesis policy names ServeBoth.
func GetReportedPhase(p *policy.Policy) (Phase, error) {
	phase := ServeBoth
	if len(p.Extension) == 0 {
		return phase, nil
	}
	err := phase.UnmarshalText(p.Extension)
	return phase, err
}

func (p Phase) String() string { return phaseNames[p] }

// MarshalText implements encoding.TextMarshaler.
func (p Phase) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Phase) UnmarshalText(text []byte) error {
	index := slices.Index(phaseNames[:], string(text))
	if index < 0 {
		return fmt.Errorf("phase %q is not one of %q", text, phaseNames)
	}
	*p = Phase(index)
	return nil
}

// Code implements codec.Value.
func (p *Phase) Code(c *codec.Codec) {
	if codec.Uint(c, p); *p > NewOnly {
		c.Fail("phase %d exceeds %d", *p, NewOnly)
	}
}

// getRequired returns the keyspaces that the last policy of a step to p requires.
func (p Phase) getRequired() keyspace.Versions {
	switch p {
	case ServeBoth:
		return keyspace.NewVersions(oldVersion)
	case PreferNew:
		return keyspace.NewVersions(oldVersion, newVersion)
	default:
		return keyspace.NewVersions(newVersion)
	}
}

func (p Phase) getMinReadVersion() keyspace.Version {
	if p == NewOnly {
		return newVersion
	}
	return oldVersion
}
