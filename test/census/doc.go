// Package census tests, on real peers, that measured adoption is accurate and
// that the phase steps forward only when true adoption meets the gate.
package census
