package quorum

// SelectConcurrentLosses reports for each of count lost servers whether it is one of three that
// may be the last holders of a record: every two of them are concurrent. Two losses are
// concurrent if they shared a region, and neither confirmed a spread for the other.
// isConcurrent is called with a < b.
//
// A confirmed spread leaves each record of its server on 3 servers, for none of which a spread
// had been requested by then. So the 3 of a record's last confirmed spread are concurrent.
func SelectConcurrentLosses(count int, isConcurrent func(a, b int) bool) []bool {
	isSelected := make([]bool, count)
	for a := range count {
		var others []int
		for c := a + 1; c < count; c++ {
			if !isConcurrent(a, c) {
				continue
			}
			for _, b := range others {
				if (!isSelected[a] || !isSelected[b] || !isSelected[c]) && isConcurrent(b, c) {
					isSelected[a], isSelected[b], isSelected[c] = true, true, true
				}
			}
			others = append(others, c)
		}
	}
	return isSelected
}
