// Package stored tests on real processes that a stored record is found from the
// instant of its confirmation, and for as long as its provider runs.
package stored
