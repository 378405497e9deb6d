package reconcile

import (
	"errors"
	"iter"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

// sparseFactor is how many listed records cost as much as a pulled one.
const sparseFactor = 32

// isSparse reports whether a side with count records in a range has too few to compare it
// as a whole with one of otherCount, as after it stood in for a restarting server. Each
// of its positions is then a range of its own, which costs about 30 bytes.
func isSparse(count, otherCount int) bool {
	return otherCount > wire.MaxListSize && count < otherCount/sparseFactor
}

// groupByPosition yields the runs of items that have one position.
func groupByPosition(items []record.Item) iter.Seq2[uint64, []record.Item] {
	return func(yield func(uint64, []record.Item) bool) {
		for first, end := 0, 1; first < len(items); end++ {
			if end == len(items) || items[end].Position != items[first].Position {
				if !yield(items[first].Position, items[first:end]) {
					return
				}
				first = end
			}
		}
	}
}

func newPointList(partIndex int, items []record.Item) wire.PointList {
	list := wire.PointList{PartIndex: partIndex}
	for position, group := range groupByPosition(items) {
		var total record.Summary
		for _, item := range group {
			total.Add(item)
		}
		list.Points = append(list.Points, wire.Point{Position: position, Digest: newDigest(total)})
	}
	return list
}

// appendPoints adds a difference for each of the server's points in bounds.
func appendPoints(differences []difference, bounds record.Range, points []wire.Point) ([]difference, error) {
	for i, point := range points {
		pointRange := record.NewWordRange(point.Position, point.Position)
		if !bounds.Overlaps(pointRange) || i > 0 && point.Position <= points[i-1].Position {
			return nil, errors.New("the server's points are out of order or outside their part")
		}
		differences = append(differences, newDifference(bounds.Intersect(pointRange), point.Digest))
	}
	return differences, nil
}

// addPointLists offers items, the local records of d, without asking for any.
func (r *round) addPointLists(d difference, items []record.Item, cutoff int64) {
	for position, group := range groupByPosition(items) {
		r.addList(difference{bounds: d.bounds.Intersect(record.NewWordRange(position, position))}, group, cutoff)
	}
}
