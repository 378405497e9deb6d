// Package recovery tests repair, handoff, coverage and holds in a simulated network.
package recovery
