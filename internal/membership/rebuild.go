package membership

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/view"
)

// rebuildExtension is the codec.Extension of durableState that has its rebuildEpoch.
const rebuildExtension = 101

// rebuildEpoch is config.Network.RebuildEpoch of the history that a durableState describes.
type rebuildEpoch uint64

func (e *rebuildEpoch) Code(c *codec.Codec) { codec.Uint(c, e) }

func (e *rebuildEpoch) codeExtension(c *codec.Codec) {
	var present *rebuildEpoch
	if *e != 0 {
		present = e
	}
	if codec.Extension(c, rebuildExtension, &present); present != nil {
		*e = *present
	}
}

// GetRebuildEpoch returns the first epoch of the coordinators' history, or 0 if they were never rebuilt. Earlier
// epochs have an empty view although they may have writes, so only the horizon or a waiver covers them.
func (m *Member) GetRebuildEpoch() view.Epoch { return view.Epoch(m.config.Network.RebuildEpoch) }

func (m *Member) isHistoryReplaced() bool {
	return m.state.rebuildEpoch < rebuildEpoch(m.GetRebuildEpoch())
}

// FollowRebuild runs after a revision. If that has replaced the coordinators' history, the server
// gives up its lease and every epoch of the old one, and rejoins as a new incarnation.
func (m *Member) FollowRebuild() {
	if !m.isHistoryReplaced() {
		return
	}
	if m.state.view != nil {
		m.config.Logger.Warn("the coordinators have been rebuilt; rejoining without coverage", "keyspace", m.config.Keyspace)
	}
	m.reincarnate()
	m.leaseEnd, m.fenceEpoch, m.horizon, m.waivers, m.credential, m.missing = 0, 0, 0, nil, nil, missingSources{}
	m.renewal.timer.Schedule(0)
}

// IsAwaitingRebuildWaiver reports whether some keys lack the coverage of epochs before a rebuild, which no copy can add.
func (m *Member) IsAwaitingRebuildWaiver() bool {
	epoch := m.GetRebuildEpoch()
	return m.isValidated && m.horizon+1 < epoch && !m.keys.Subtract(m.GetWaivedKeys(epoch)).IsEmpty()
}
