// Package announce tests announces, renewals and withdrawals in a simulated network.
package announce
