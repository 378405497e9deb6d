package announce

import (
	"math/rand/v2"
	"testing"
)

func TestSerialSetSharesTheBlocksOfALongRun(t *testing.T) {
	const first, count = 1000, 10 * serialsPerBlock
	set := serialSet{}
	for _, offset := range rand.New(rand.NewPCG(1, 1)).Perm(count) {
		if serial := first + uint64(offset); !set.add(serial) || set.add(serial) {
			t.Fatalf("serial %d was not new exactly once", serial)
		}
	}
	ownCount := 0
	for _, block := range set {
		if block != &fullBlock {
			ownCount++
		}
	}
	if ownCount != 2 || set.contains(first-1) || set.contains(first+count) {
		t.Errorf("the set has %d blocks of its own, expected only the 2 partial ones at the ends", ownCount)
	}
	other := serialSet{}
	for _, serial := range []uint64{first - 1, first, 5 * serialsPerBlock, 1 << 60} {
		other.add(serial)
	}
	if unionCount := countUnion([]serialSet{other, set, other}); unionCount != count+2 {
		t.Errorf("the union has %d serials, expected %d", unionCount, count+2)
	}
}
