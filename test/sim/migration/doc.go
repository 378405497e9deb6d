// Package migration tests the migration between keyspaces in a simulated network.
package migration
