// Package lookup tests lookups and routing in a simulated network.
package lookup
