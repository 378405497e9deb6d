package wire

// PackBits returns a bitmap without trailing zero bytes.
func PackBits(bits []bool) (bitmap []byte) {
	for i, isSet := range bits {
		if isSet {
			bitmap = append(bitmap, make([]byte, i/8+1-len(bitmap))...)
			bitmap[i/8] |= 1 << (i % 8)
		}
	}
	return bitmap
}

// GetBit reverses PackBits.
func GetBit(bitmap []byte, index int) bool {
	return index/8 < len(bitmap) && bitmap[index/8]>>(index%8)&1 == 1
}
