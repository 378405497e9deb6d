package sketch

// Builder makes the sketch of symbols that arrive in batches, without keeping them all.
type Builder struct {
	cellCount int
	sketch    Sketch
}

// NewBuilder returns a builder whose result equals that of New for cellCount.
func NewBuilder(cellCount int) *Builder { return &Builder{cellCount: cellCount} }

// AddAll includes symbols, which it does not retain.
func (b *Builder) AddAll(symbols []uint64) {
	if len(b.sketch.Cells) > 0 {
		table(b.sketch.Cells).addAll(symbols, 1)
	} else if b.sketch.Symbols = append(b.sketch.Symbols, symbols...); !isListShorter(len(b.sketch.Symbols), b.cellCount) {
		b.sketch = *New(b.sketch.Symbols, b.cellCount)
	}
}

// GetSketch returns the sketch of the symbols so far.
func (b *Builder) GetSketch() *Sketch { return &b.sketch }

func isListShorter(symbolCount, cellCount int) bool {
	return symbolCount*symbolSize <= cellCount*cellSize
}

// SubtractSketch is Subtract for the sketch of the local set. It returns nil and 0 if both have cells, but not equally many.
func (s *Sketch) SubtractSketch(local *Sketch) (difference *Difference, estimatedCount int) {
	switch {
	case len(local.Cells) == 0:
		return s.Subtract(local.Symbols)
	case len(s.Cells) == 0:
		if difference, estimatedCount = local.Subtract(s.Symbols); difference != nil {
			difference.RemoteOnly, difference.LocalOnly = difference.LocalOnly, difference.RemoteOnly
		}
		return difference, estimatedCount
	case len(s.Cells) != len(local.Cells):
		return nil, 0
	}
	cells := append(table(nil), s.Cells...)
	for index, cell := range local.Cells {
		cells[index].add(Cell{-cell.Sum, -cell.Tally})
	}
	return cells.decode()
}
