package view

import (
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
)

// Delta is a view for a receiver that has the view of its PreviousEpoch.
type Delta struct {
	// Partial is the view without the members that are unchanged.
	Partial View
	// RemovedIndexes is the members of the previous view that are gone or changed, in ascending order.
	RemovedIndexes []int
}

// Code implements codec.Value.
func (d *Delta) Code(c *codec.Codec) {
	d.Partial.Code(c)
	codec.SliceFunc(c, &d.RemovedIndexes, MaxMemberCount, func(index *int) { codec.Uint(c, index) })
}

// follows reports whether previous, which may be nil, is the same region's view before v.
func (v *View) follows(previous *View) bool {
	return previous != nil && previous.ID == ID{Keyspace: v.Keyspace, Prefix: v.Prefix, Epoch: v.PreviousEpoch}
}

// NewDelta returns nil unless v follows previous, which may be nil, in the same region.
func NewDelta(previous, v *View) *Delta {
	if !v.follows(previous) {
		return nil
	}
	d := &Delta{Partial: *v}
	d.Partial.Members = slices.DeleteFunc(slices.Clone(v.Members), previous.hasMember)
	for index, member := range previous.Members {
		if !v.hasMember(member) {
			d.RemovedIndexes = append(d.RemovedIndexes, index)
		}
	}
	return d
}

func compareMembers(a, b Member) int { return a.position.Compare(b.position) }

func (v *View) hasMember(member Member) bool {
	index, isFound := slices.BinarySearchFunc(v.Members, member, compareMembers)
	return isFound && v.Members[index] == member
}

// Apply returns the whole view, whose certificate the caller must verify. It returns
// nil if d is nil or is not based on previous.
func (d *Delta) Apply(previous *View) *View {
	if d == nil || !d.Partial.follows(previous) {
		return nil
	}
	v := d.Partial
	v.Members = slices.Clone(v.Members)
	for index, member := range previous.Members {
		if _, isRemoved := slices.BinarySearch(d.RemovedIndexes, index); !isRemoved {
			v.Members = append(v.Members, member)
		}
	}
	slices.SortFunc(v.Members, compareMembers)
	return &v
}
