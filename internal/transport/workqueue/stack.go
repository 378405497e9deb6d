package workqueue

// reservedStackSize makes the runtime allocate 32 KiB, which a Pebble read or a send needs.
const reservedStackSize = 20 << 10

// GrowStack enlarges the stack of a new goroutine while it has few frames. Each
// doubling in a deep call would unwind and adjust all of them.
func GrowStack() { reserveFrame(-1) }

// reserveFrame has a large frame, which it leaves untouched if index is negative.
//
//go:noinline
func reserveFrame(index int) byte {
	if index < 0 {
		return 0
	}
	var frame [reservedStackSize]byte
	return frame[index]
}
