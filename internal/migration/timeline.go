package migration

import (
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/view"
)

const (
	// maxPointCount keeps the timeline near 1 kB of the replicated state.
	maxPointCount = 96
	// shareScale stores a share in tenths of a percentage point.
	shareScale = 1000
	// minPointDistance ignores changes below half a percentage point.
	minPointDistance = 5
)

// point is the result of a reading. It holds until the next point.
type point struct {
	epoch                    view.Epoch
	phase                    Phase
	serverShare, clientShare int
}

func (p *point) Code(c *codec.Codec) {
	codec.Uint(c, &p.epoch)
	p.phase.Code(c)
	codec.Uint(c, &p.serverShare)
	codec.Uint(c, &p.clientShare)
}

// getDistance makes a change of phase outweigh any change of the shares.
func (p *point) getDistance(other *point) int {
	if p.phase != other.phase {
		return shareScale * shareScale
	}
	return max(p.serverShare-other.serverShare, other.serverShare-p.serverShare, p.clientShare-other.clientShare, other.clientShare-p.clientShare)
}

// timeline is the adoption since the network began. It is for display only.
type timeline []point

// selectShares keeps each share of the last point while r leaves it possible. Peers that are
// only missing, as during a restart, widen the range of a reading, and so move no curve.
func (t timeline) selectShares(r *reading) shares {
	if len(t) == 0 {
		return r.low
	}
	last := t[len(t)-1]
	selectShare := func(previous int, low, high float64) float64 {
		return max(low, min(high, (float64(previous)+0.5)/shareScale)) // the half undoes the rounding
	}
	return shares{selectShare(last.serverShare, r.low.server, r.high.server), selectShare(last.clientShare, r.low.client, r.high.client)}
}

func (t *timeline) addReading(epoch view.Epoch, phase Phase, measured shares) {
	added := point{epoch, phase, int(measured.server * shareScale), int(measured.client * shareScale)}
	if len(*t) > 0 && added.getDistance(&(*t)[len(*t)-1]) < minPointDistance {
		return
	}
	if *t = append(*t, added); len(*t) > maxPointCount {
		index := t.findLeastSignificant()
		*t = slices.Delete(*t, index, index+1)
	}
}

// findLeastSignificant returns the index of the inner point whose removal changes
// the area under the curve least.
func (t timeline) findLeastSignificant() (leastIndex int) {
	leastArea := math.Inf(1)
	for i := 1; i < len(t)-1; i++ {
		if area := float64(t[i].getDistance(&t[i-1])) * float64(t[i+1].epoch-t[i].epoch); area < leastArea {
			leastIndex, leastArea = i, area
		}
	}
	return leastIndex
}

// PointStatus is the adoption from one time until the next point. A share rises with the one that decides
// forward steps, and falls with the one that decides steps back. ClientShare is 1 without clients.
type PointStatus struct {
	AgeSeconds  float64 `json:"age_seconds"`
	Phase       Phase   `json:"phase"`
	ServerShare float64 `json:"server_share"`
	ClientShare float64 `json:"client_share"`
}

func (t timeline) describePoints(now view.Epoch) []PointStatus {
	points := make([]PointStatus, len(t))
	for i, p := range t {
		points[i] = PointStatus{now.Since(p.epoch).Seconds(), p.phase, float64(p.serverShare) / shareScale, float64(p.clientShare) / shareScale}
	}
	return points
}
