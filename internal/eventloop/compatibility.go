package eventloop

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
)

// incompatibilityLifetime is how long an incompatible peer is reported, and the
// shortest interval between two log lines.
const incompatibilityLifetime = time.Minute

// incompatibility is the latest logged error of one direction.
type incompatibility struct {
	err    error
	expiry time.Duration
}

// recordIncompatibility logs err if it comes from a peer of an incompatible release.
func (l *Loop) recordIncompatibility(latest *incompatibility, address netip.AddrPort, err error) {
	if !errors.Is(err, codec.ErrUnsupported) {
		return
	}
	l.mutex.Lock()
	isNew := latest.err == nil || l.Uptime() >= latest.expiry
	if isNew {
		*latest = incompatibility{fmt.Errorf("peer at %s: %w", address, err), l.Uptime() + incompatibilityLifetime}
	}
	l.mutex.Unlock()
	if isNew {
		l.logger.Warn("a peer uses an incompatible wire format; upgrade the older side", "address", address, "error", err)
	}
}

// GetIncompatibility returns why a recent call failed if the server runs an
// incompatible release, and otherwise nil.
func (l *Loop) GetIncompatibility() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.Uptime() >= l.incompatibleServer.expiry {
		return nil
	}
	return l.incompatibleServer.err
}
