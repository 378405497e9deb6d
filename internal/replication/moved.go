package replication

import (
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/wire"
)

// Deprecated: use replica.Admit and wire.GetTimeout.
var Admit, GetTimeout = replica.Admit, wire.GetTimeout
