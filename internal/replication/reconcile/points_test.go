package reconcile

import (
	"testing"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

func TestPointsMustAscendWithinTheirPart(t *testing.T) {
	for _, test := range []struct {
		positions []uint64
		isValid   bool
	}{{[]uint64{100, 101, 200}, true}, {[]uint64{99}, false}, {[]uint64{201}, false}, {[]uint64{150, 150}, false}, {[]uint64{151, 150}, false}} {
		var points []wire.Point
		for _, position := range test.positions {
			points = append(points, wire.Point{Position: position, Digest: wire.Digest{Count: 1}})
		}
		differences, err := appendPoints(nil, record.NewWordRange(100, 200), points)
		if (err == nil) != test.isValid || test.isValid && len(differences) != len(points) {
			t.Errorf("positions %v gave %d differences and error %v, expected valid: %t", test.positions, len(differences), err, test.isValid)
		}
	}
}
