package record

import "bytes"

// Overlaps reports whether r and other, which are not empty, have an ID in common.
func (r Range) Overlaps(other Range) bool {
	startsBelow := func(a, b Range) bool { return len(b.Upper) == 0 || bytes.Compare(a.Lower, b.Upper) < 0 }
	return startsBelow(r, other) && startsBelow(other, r)
}

// Intersect returns the IDs in both r and other, which must overlap.
func (r Range) Intersect(other Range) Range {
	if bytes.Compare(other.Lower, r.Lower) > 0 {
		r.Lower = other.Lower
	}
	if len(r.Upper) == 0 || len(other.Upper) > 0 && bytes.Compare(other.Upper, r.Upper) < 0 {
		r.Upper = other.Upper
	}
	return r
}

// Follows reports whether r starts at or after the end of other, and other does not end before its start.
func (r Range) Follows(other Range) bool {
	return len(other.Upper) > 0 && bytes.Compare(other.Lower, other.Upper) <= 0 && bytes.Compare(other.Upper, r.Lower) <= 0
}
