// Package onearena limits glibc's malloc to one arena in a program that imports it.
//
// With cgo, Pebble takes its block cache from malloc. By default glibc gives each
// thread an arena, each of which grows towards the size of the whole cache, and
// keeps freed memtables. The limit must be set before the Go runtime starts its
// threads. A process with many peers should not import it, since they would
// contend for the arena's lock.
package onearena
