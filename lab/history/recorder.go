package history

import (
	"slices"
	"sync"
)

// Recorder accepts the events of a run. Implementations are safe for
// concurrent use. The caller must not modify a payload after recording it.
type Recorder interface {
	Record(event Event)
}

// MemoryRecorder keeps events in memory. Its zero value is ready for use.
type MemoryRecorder struct {
	mutex  sync.Mutex
	events []Event
}

// Record appends event.
func (m *MemoryRecorder) Record(event Event) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.events = append(m.events, event)
}

// Events returns a copy of the events, in the order of recording.
func (m *MemoryRecorder) Events() []Event {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.events)
}
