package replication

import (
	"github.com/wayfern/wayfern/internal/replication/replica"
)

// Deprecated: use replica.Admit.
var Admit = replica.Admit
