package coordinator

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/store"
)

// savedRevisions is the content of Config.State. It outlasts the loss of the Raft
// log, which alone would look like a new network of the coordinators in the file.
type savedRevisions struct {
	network   identity.NetworkID
	revisions config.Revisions
}

func (s *savedRevisions) Code(c *codec.Codec) {
	c.FormatVersion("coordinator state", 1)
	c.Fixed(s.network[:])
	s.revisions.Code(c)
}

// revisionSaver writes the latest revisions, one write at a time.
type revisionSaver struct {
	// state is nil if nothing is to be saved.
	state store.State
	// sequence is that of the latest saved revision.
	sequence  uint64
	isRunning bool
}

// loadRevisions blocks. hasHistory means that the network has been founded.
func (c *Coordinator) loadRevisions(state store.State) (revisions config.Revisions, hasHistory bool) {
	if state == nil {
		return nil, false
	}
	var saved savedRevisions
	if err := store.Load(state, &saved); err != nil {
		c.logger.Error("the saved revisions are damaged; fetching them from the other coordinators", "error", err)
		return nil, true
	}
	if saved.network != c.network.ID {
		return nil, false
	}
	c.saver.sequence = saved.revisions.GetSequence()
	return saved.revisions, true
}

// CountCoordinators returns the coordinators of file or of the latest revision in state, whichever are more.
// If state has no readable revision, it returns the most that the network may have grown to. It blocks.
func CountCoordinators(file *config.Network, state store.State) int {
	var saved savedRevisions
	if err := store.Load(state, &saved); err != nil || saved.network != file.ID || len(saved.revisions) == 0 { // New logs the error
		if len(file.Coordinators) == 1 { // a single coordinator cannot sign an addition
			return 1
		}
		return identity.MaxCommitteeSize
	}
	return max(len(file.Coordinators), len(saved.revisions.GetLatest().Coordinators))
}

// saveRevisions starts a write if a revision is unsaved. pollRevisions retries a failed one.
func (c *Coordinator) saveRevisions() {
	s, revisions := &c.saver, c.configuration.GetChain().GetRevisions()
	if s.state == nil || s.isRunning || revisions.GetSequence() <= s.sequence {
		return
	}
	s.isRunning = true
	data := codec.Encode(&savedRevisions{c.network.ID, revisions})
	var err error
	c.host.Offload(func() { err = s.state.SaveState(data) }, func() {
		if s.isRunning = false; err != nil {
			c.logger.Error("cannot save the revisions; retrying", "error", err)
			return
		}
		s.sequence = revisions.GetSequence()
		c.saveRevisions()
	})
}
