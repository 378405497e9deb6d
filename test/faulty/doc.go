// Package faulty tests real readers against faulty servers, and real servers
// against invalid writes.
package faulty
