package wire

import (
	"math"

	"github.com/wayfern/wayfern/internal/view"
)

// WithheldFloor is the Source.Floor of a server that may lack records of the epochs outside
// its Coverage, although it was a replica then and has not handed them off.
const WithheldFloor view.Epoch = math.MaxUint64
