// Package e2e tests the wayfern and wayfern-v1 binaries as real processes on
// loopback. The files named harness_*_test.go hold what all tests share.
//
// Set WAYFERN_E2E_KEEP=1 to keep the data and logs of every network.
package e2e
