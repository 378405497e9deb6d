package coordinator

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/roster"
)

// machine is the Coordinator as a consensus.Machine.
type machine Coordinator

func (m *machine) Apply(data []byte) error {
	var entry roster.Entry
	if err := codec.Decode(data, &entry); err != nil {
		return err
	}
	if err := m.roster.Apply(&entry); err != nil {
		return err
	}
	(*Coordinator)(m).resumeSignings()
	if m.leader != nil {
		m.leader.finishEpoch()
	}
	return nil
}

func (m *machine) Encode() []byte { return m.roster.Encode() }

func (m *machine) Restore(snapshot []byte) error {
	if len(snapshot) == 0 {
		m.roster = roster.New(&m.network.Parameters)
		return nil
	}
	restored, err := roster.Decode(&m.network.Parameters, snapshot)
	if err == nil {
		m.roster = restored
		(*Coordinator)(m).resumeSignings()
	}
	return err
}

func (m *machine) SetLeading(isLeading bool) {
	if isLeading {
		m.leader = newLeader((*Coordinator)(m))
		return
	}
	deposed := m.leader
	m.leader = nil
	deposed.stop()
}
