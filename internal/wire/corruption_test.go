package wire

import (
	"slices"
	"testing"
)

// The byte 0x7f sets the known flags of any field together with unknown ones.
func TestUnknownFlagsAtAnyOffsetCauseNoPanic(t *testing.T) {
	for _, message := range drawMessages(3) {
		encoded := Encode(message)
		for offset := range encoded {
			corrupt := slices.Clone(encoded)
			corrupt[offset] = 0x7f
			func() {
				defer func() {
					if value := recover(); value != nil {
						t.Errorf("decoding a %T with 0x7f at offset %d panicked: %v", message, offset, value)
					}
				}()
				_, _ = Decode(corrupt) // the result may be another valid message
			}()
		}
	}
}
