// Package scale tests routing on many real servers, of which few are upgraded.
package scale
