package coordinator

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/roster"
)

// machine is the Coordinator as a consensus.Machine.
type machine Coordinator

func applyProposal(r *roster.Roster, data []byte) (*roster.Entry, error) {
	entry := &roster.Entry{}
	if err := codec.Decode(data, entry); err != nil {
		return nil, err
	}
	return entry, r.Apply(entry)
}

func (m *machine) decodeSnapshot(snapshot []byte) (*roster.Roster, error) {
	parameters := &m.configuration.GetChain().GetFile().Parameters // Replay must not read the live ones
	if len(snapshot) == 0 {
		return roster.New(parameters), nil
	}
	return roster.Decode(parameters, snapshot)
}

func (m *machine) Apply(data []byte) error {
	entry, err := applyProposal(m.roster, data)
	if err != nil {
		return err
	}
	(*Coordinator)(m).logEntry(entry)
	(*Coordinator)(m).recordApply()
	m.configuration.Adopt(m.roster.GetRevisions())
	m.churn.addEntry(&m.network.Parameters, m.roster, entry)
	(*Coordinator)(m).resumeEpochWaiters()
	if m.leader != nil {
		m.leader.finishEpoch()
	}
	return nil
}

func (m *machine) Replay(snapshot []byte, proposals [][]byte) ([]byte, error) {
	replayed, err := m.decodeSnapshot(snapshot)
	for i := 0; err == nil && i < len(proposals); i++ {
		_, err = applyProposal(replayed, proposals[i])
	}
	if err != nil {
		return nil, err
	}
	return replayed.Encode(), nil
}

func (m *machine) Restore(snapshot []byte) error {
	restored, err := m.decodeSnapshot(snapshot)
	if err == nil {
		m.roster = restored
		m.configuration.Adopt(restored.GetRevisions())
		(*Coordinator)(m).resumeEpochWaiters()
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
