package world

import (
	"math"
	"testing"
)

func TestCutBlocksItsShareOfPairs(t *testing.T) {
	const nodeCount, machineCount, share = 400, 100, 0.15
	machines := make([]int32, nodeCount)
	for id := range machines {
		machines[id] = int32(1 + id%machineCount)
	}
	for name, cut := range map[string]Cut{"both ways": {}, "one way": {IsOneWay: true}, "machines": {Machines: machines}} {
		cut.Seed, cut.Share = 1, share
		links, cutCount := Links{Cuts: []Cut{cut}}, 0
		isBlocked := func(from, to NodeID) bool { return links.IsBlocked(Packet{From: from, To: to}) }
		for a := range NodeID(nodeCount) {
			for b := range a {
				forward, backward := isBlocked(a, b), isBlocked(b, a)
				if forward || backward {
					cutCount++
				}
				if cut.IsOneWay && forward && backward || !cut.IsOneWay && forward != backward || cut.Machines != nil && forward != isBlocked(a%machineCount, b%machineCount) {
					t.Fatalf("%s: nodes %d and %d are blocked forward = %t and backward = %t", name, a, b, forward, backward)
				}
			}
		}
		if measured := float64(cutCount) / (nodeCount * (nodeCount - 1) / 2); math.Abs(measured-share) > 0.015 {
			t.Errorf("%s: %.3f of the pairs are cut, expected %.2f", name, measured, share)
		}
	}
}
