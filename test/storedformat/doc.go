// Package storedformat tests that the data directories of each released stored
// format open whole in the current code.
package storedformat
