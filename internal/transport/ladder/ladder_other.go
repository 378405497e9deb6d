//go:build !amd64 || purego

package ladder

import "github.com/cloudflare/circl/dh/x25519"

func computeSecret(private *x25519.Key, p *Point) (secret x25519.Key, isValid bool) {
	return computePortably(private, p)
}
