package roster

import (
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// The key filter needs the coverage of every epoch since the filter horizon, which is much older than the history.
// A full replica set needs no view for that. A smaller one has a smaller quorum, which only its view shows.

const (
	// smallViewsExtension is the codec.Extension of snapshots that has the small views.
	smallViewsExtension = 104
	// maxSmallViewCount is about 5 MB a keyspace, and a week of 40 servers at 30% churn an hour.
	maxSmallViewCount = 4096
)

// SmallView is a pruned view with fewer than keyspace.ReplicaCount members. It was in force through LastEpoch.
type SmallView struct {
	View      view.View
	LastEpoch view.Epoch
}

// Code implements codec.Value.
func (s *SmallView) Code(c *codec.Codec) {
	s.View.Code(c)
	codec.Uint(c, &s.LastEpoch)
}

// keepSmallViews must precede prune with the same floor. So few members are in one region.
func (m *Membership) keepSmallViews(floor, filterHorizon view.Epoch) {
	for _, s := range m.spans[keyspace.Prefix{}] {
		if s.end == 0 || s.end > floor {
			break
		}
		if v := m.buildView(keyspace.Prefix{}, s); len(v.Members) < keyspace.ReplicaCount {
			v.Suspects = nil
			m.smallViews = append(m.smallViews, SmallView{*v, s.end - 1})
		}
	}
	m.smallViews = slices.Delete(m.smallViews, 0, max(len(m.smallViews)-maxSmallViewCount, 0))
	m.smallViews = slices.DeleteFunc(m.smallViews, func(s SmallView) bool { return s.LastEpoch < filterHorizon })
}

// FindSmallView returns the view with fewer than keyspace.ReplicaCount members that was in force in an applied
// epoch, also before the floor. It returns false if that view was larger, or precedes the filter horizon.
func (m *Membership) FindSmallView(epoch view.Epoch) (SmallView, bool) {
	if index := slices.IndexFunc(m.smallViews, func(s SmallView) bool { return s.View.Epoch <= epoch && epoch <= s.LastEpoch }); index >= 0 {
		return m.smallViews[index], true
	}
	prefix, s, exists := m.findSpan(keyspace.Position{}, epoch)
	if !exists || prefix.Len() > 0 {
		return SmallView{}, false
	}
	v := m.buildView(prefix, s)
	v.Suspects = nil
	return SmallView{*v, max(s.end, epoch+1) - 1}, len(v.Members) < keyspace.ReplicaCount
}

// smallViewList has the small views of all keyspaces.
type smallViewList []SmallView

func (l *smallViewList) Code(c *codec.Codec) { codec.Slice(c, (*[]SmallView)(l), unbounded) }

func (r *Roster) codeSmallViews(c *codec.Codec) {
	var all smallViewList
	var present *smallViewList
	for _, m := range r.memberships {
		if all = append(all, m.smallViews...); len(all) > 0 {
			present = &all
		}
	}
	if codec.Extension(c, smallViewsExtension, &present); present == nil || !c.IsDecoding() {
		return
	}
	for _, m := range r.memberships {
		m.smallViews = slices.DeleteFunc(slices.Clone(*present), func(s SmallView) bool { return s.View.Keyspace != m.version })
	}
}
