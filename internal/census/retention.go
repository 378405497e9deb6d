package census

import (
	"cmp"
	"time"

	"github.com/wayfern/wayfern/internal/config"
)

// GetRetention returns how long a missing peer still counts: as long as a server
// that was lost in a suspected split.
func GetRetention(parameters *config.Parameters) time.Duration {
	return parameters.GetLeaseBound() + parameters.WriteGrace
}

// GetForwardRetention is GetRetention for the old clients of a forward step, which would strand those that
// are only cut off. A step back strands nobody, and must not wait that long for downgraded clients.
func GetForwardRetention(parameters *config.Parameters) time.Duration {
	return max(GetRetention(parameters), cmp.Or(parameters.ClientRetention, parameters.Dwell))
}
