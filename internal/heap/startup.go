package heap

import (
	"context"
	"runtime/debug"
	"time"
)

// startupDuration includes a server's first lease and the first walk of its table.
const startupDuration = 5 * time.Second

// ReleaseStartupMemory returns to the system, once, the memory that only the
// start of the process needed, unless ctx ends first. It does not block.
func ReleaseStartupMemory(ctx context.Context) {
	timer := time.AfterFunc(startupDuration, debug.FreeOSMemory)
	context.AfterFunc(ctx, func() { timer.Stop() })
}
