package world

import (
	"slices"
	"testing"
)

func TestSlowMachinesAreEvenlySpaced(t *testing.T) {
	model := Machines{Speed: 2, SlowShare: 0.25, SlowFactor: 0.5}
	var speeds []float64
	for index := range 8 {
		speeds = append(speeds, model.GetMachine(index).Speed)
	}
	if expected := []float64{2, 2, 2, 1, 2, 2, 2, 1}; !slices.Equal(speeds, expected) {
		t.Errorf("the speeds are %v, expected %v", speeds, expected)
	}
}
