package node

import (
	"slices"
	"sync"
)

// inputBuffer has the multihashes that a call has received and not yet given to the
// provider, in order. A withdrawal replaces its multihashes with nil.
type inputBuffer struct {
	groupName   string
	mutex       sync.Mutex
	multihashes [][]byte
}

func (b *inputBuffer) push(multihash []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.multihashes = append(b.multihashes, multihash)
}

// peek returns the first count elements. It must run in the callback of the loop
// that passes them on, so that a withdrawal either discards or follows each.
func (b *inputBuffer) peek(count int) [][]byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.multihashes[:count])
}

// advance removes the first count elements.
func (b *inputBuffer) advance(count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	clear(b.multihashes[:count])
	b.multihashes = b.multihashes[count:]
}

// omitDiscarded returns the elements of a result of peek that are not nil.
func omitDiscarded(multihashes [][]byte) [][]byte {
	return slices.DeleteFunc(slices.Clone(multihashes), func(multihash []byte) bool { return multihash == nil })
}

// inputBuffers is the buffers of the running calls.
type inputBuffers struct{ buffers sync.Map }

// register lets withdrawals see buffer until unregister.
func (s *inputBuffers) register(buffer *inputBuffer) (unregister func()) {
	s.buffers.Store(buffer, nil)
	return func() { s.buffers.Delete(buffer) }
}

// visitAll passes the elements of each buffer of group to visit, which may change them.
func (s *inputBuffers) visitAll(group Group, visit func(multihashes [][]byte)) {
	s.visitSelected(group.includes, visit)
}

func (s *inputBuffers) visitSelected(isSelected func(*inputBuffer) bool, visit func(multihashes [][]byte)) {
	for key := range s.buffers.Range {
		buffer := key.(*inputBuffer)
		if !isSelected(buffer) {
			continue
		}
		buffer.mutex.Lock()
		visit(buffer.multihashes)
		buffer.mutex.Unlock()
	}
}

// listBuffered returns the multihashes in the buffers of group.
func (s *inputBuffers) listBuffered(group Group) (all [][]byte) {
	s.visitAll(group, func(multihashes [][]byte) { all = append(all, omitDiscarded(multihashes)...) })
	return all
}

// discard removes withdrawn from the buffers of group. It returns the distinct ones that some buffer had, and the others.
func (s *inputBuffers) discard(group Group, withdrawn [][]byte) (discarded, others [][]byte) {
	var isDiscarded map[string]bool
	s.visitAll(group, func(multihashes [][]byte) {
		if isDiscarded == nil {
			isDiscarded = make(map[string]bool, len(withdrawn))
			for _, multihash := range withdrawn {
				isDiscarded[string(multihash)] = false
			}
		}
		for i, multihash := range multihashes {
			if isRepeat, isWithdrawn := isDiscarded[string(multihash)]; isWithdrawn {
				if isDiscarded[string(multihash)], multihashes[i] = true, nil; !isRepeat {
					discarded = append(discarded, multihash)
				}
			}
		}
	})
	if len(discarded) == 0 {
		return nil, withdrawn
	}
	return discarded, slices.DeleteFunc(slices.Clone(withdrawn), func(multihash []byte) bool { return isDiscarded[string(multihash)] })
}

// findInOtherGroups returns, for each of multihashes, whether a buffer outside group has it.
func (s *inputBuffers) findInOtherGroups(group Group, multihashes [][]byte) map[string]bool {
	isBuffered := make(map[string]bool, len(multihashes))
	for _, multihash := range multihashes {
		isBuffered[string(multihash)] = false
	}
	s.visitSelected(func(buffer *inputBuffer) bool { return !group.includes(buffer) }, func(buffered [][]byte) {
		for _, multihash := range buffered {
			if _, exists := isBuffered[string(multihash)]; exists {
				isBuffered[string(multihash)] = true
			}
		}
	})
	return isBuffered
}
