// Package mutation shows that the history checker can fail: it builds
// wayfern-lab with one safety mechanism removed, and expects violations.
package mutation
