// Package coordinator tests coordinators, listing and configuration in a simulated network.
package coordinator
