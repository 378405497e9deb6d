package membership

import (
	"slices"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// FetchOperators passes done the keys that most of the answering coordinators have in their
// network files, or none if none answers. This process's own file may have revoked ones.
func (c *Client) FetchOperators(live *config.Network, done func([]identity.PeerID)) {
	committee, isDone := slices.Clone(*c.committee), false
	var lists []wire.Operators
	finish := func() {
		if !isDone {
			isDone = true
			done(selectListed(lists, identity.GetMajority(len(lists))))
		}
	}
	host.ForEach(len(committee), len(committee), func(index int, finishCall func()) {
		host.Call(c.host, committee[index], &wire.GetHealth{}, live.RequestTimeout, func(reply *wire.Health, err error) {
			if err == nil && reply.Operators != nil {
				lists = append(lists, *reply.Operators)
			}
			// The other replies cannot outvote a unanimous majority.
			if len(lists) >= identity.GetMajority(len(committee)) && len(selectListed(lists, 1)) == len(selectListed(lists, len(lists))) {
				finish()
			}
			finishCall()
		})
	}, finish)
}

// selectListed returns the keys that are in at least minCount of lists, in the order of their first occurrence.
func selectListed(lists []wire.Operators, minCount int) (selected []identity.PeerID) {
	for _, id := range slices.Concat(lists...) {
		count := 0
		for _, list := range lists {
			if slices.Contains(list, id) {
				count++
			}
		}
		if count >= minCount && !slices.Contains(selected, id) {
			selected = append(selected, id)
		}
	}
	return selected
}
