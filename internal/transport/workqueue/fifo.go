package workqueue

// maxIdleCapacity is the largest buffer that an empty FIFO keeps.
const maxIdleCapacity = 64

// FIFO is an unbounded ring buffer. The zero value is empty. It is not safe for
// concurrent use.
type FIFO[T any] struct {
	// buffer has a length that is zero or a power of two.
	buffer      []T
	head, count int
}

// Len returns the number of elements.
func (f *FIFO[T]) Len() int { return f.count }

// Push appends value.
func (f *FIFO[T]) Push(value T) {
	if f.count == len(f.buffer) {
		grown := make([]T, max(4, 2*f.count))
		copy(grown[copy(grown, f.buffer[f.head:]):], f.buffer[:f.head])
		f.buffer, f.head = grown, 0
	}
	f.buffer[(f.head+f.count)&(len(f.buffer)-1)] = value
	f.count++
}

// Peek returns the oldest element of a FIFO that is not empty.
func (f *FIFO[T]) Peek() T { return f.buffer[f.head] }

// Pop is Peek that also removes the element.
func (f *FIFO[T]) Pop() T {
	var zero T
	value := f.buffer[f.head]
	f.buffer[f.head] = zero
	f.head = (f.head + 1) & (len(f.buffer) - 1)
	if f.count--; f.count == 0 && len(f.buffer) > maxIdleCapacity {
		*f = FIFO[T]{}
	}
	return value
}
