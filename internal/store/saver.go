package store

import "github.com/wayfern/wayfern/internal/codec"

// Load decodes the saved state into value, and leaves value as it is if there
// is none. It blocks.
func Load(state State, value codec.Value) error {
	data, err := state.LoadState()
	if err != nil || data == nil {
		return err
	}
	return codec.Decode(data, value)
}

// Saver writes a state machine's State in order, one write at a time.
type Saver struct {
	offload  func(work, done func())
	state    State
	encode   func() []byte
	waiters  []func(error)
	isSaving bool
}

// NewSaver returns a saver that calls encode before each write, and runs the
// write through the host's offload.
func NewSaver(offload func(work, done func()), state State, encode func() []byte) *Saver {
	return &Saver{offload: offload, state: state, encode: encode}
}

// Save runs done once a state at least as new as the present one is durable.
func (s *Saver) Save(done func(error)) {
	s.waiters = append(s.waiters, done)
	s.startWrite()
}

func (s *Saver) startWrite() {
	if s.isSaving || len(s.waiters) == 0 {
		return
	}
	data, waiters := s.encode(), s.waiters
	s.isSaving, s.waiters = true, nil
	var err error
	s.offload(func() { err = s.state.SaveState(data) }, func() {
		s.isSaving = false
		for _, done := range waiters {
			done(err)
		}
		s.startWrite()
	})
}
