package runner

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/lab/openloop"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

// linkState is the link model, and how much of it the world has.
type linkState struct {
	// model has no partitions or cuts. Its Nodes are only appended to, or replaced.
	model      world.Links
	partitions []*world.Partition
	slowLinks  []*slowLink
	cuts       []*scenario.Event
	// isChanged means that the world has not been sent the latest model.
	isChanged, isSending bool
	// waiters run once the world has the latest model.
	waiters []func()
}

// slowLink replaces the links of some nodes.
type slowLink struct {
	nodes []*node
	link  scenario.Link
}

func newNodeLink(region int, link scenario.Link) world.NodeLink {
	return world.NodeLink{Region: region, Delay: link.Delay.Get(), Loss: link.Loss, BytesPerSecond: link.BytesPerSecond, IsOutboundOnly: link.IsOutboundOnly}
}

func (r *runner) initializeLinks() {
	network := r.scenario.Network
	r.links.model = world.Links{Jitter: network.Jitter.Get(), Loss: network.Loss, MaxPacketSize: network.MaxPacketSize}
	for i := range r.scenario.Timeline {
		if event := &r.scenario.Timeline[i]; isColdCut(event) {
			r.links.cuts = append(r.links.cuts, event)
		}
	}
	for _, region := range network.Regions {
		var row []time.Duration
		for _, milliseconds := range region.RTTMilliseconds {
			row = append(row, openloop.ScaleDuration(time.Millisecond, milliseconds))
		}
		r.links.model.RTT = append(r.links.model.RTT, row)
	}
}

func (r *runner) addLink(link world.NodeLink) {
	r.links.model.Nodes, r.links.isChanged = append(r.links.model.Nodes, link), true
}

// setMembership adds element to a list, or removes it.
func setMembership[T comparable](list *[]T, element T, isMember bool) {
	if *list = slices.DeleteFunc(*list, func(other T) bool { return other == element }); isMember {
		*list = append(*list, element)
	}
}

func (r *runner) setPartition(partition *world.Partition, isActive bool, done func()) {
	setMembership(&r.links.partitions, partition, isActive)
	r.links.isChanged = true
	r.applyLinks(done)
}

func (r *runner) setSlowLink(fault *slowLink, isActive bool, done func()) {
	l := &r.links
	setMembership(&l.slowLinks, fault, isActive)
	l.model.Nodes, l.isChanged = nil, true
	for _, n := range r.population.nodes {
		l.model.Nodes = append(l.model.Nodes, n.link)
	}
	for _, active := range l.slowLinks {
		for _, n := range active.nodes {
			l.model.Nodes[n.id] = newNodeLink(n.link.Region, active.link)
		}
	}
	r.applyLinks(done)
}

// applyLinks runs done once the world has the present model.
func (r *runner) applyLinks(done func()) {
	l := &r.links
	if l.isSending {
		l.waiters = append(l.waiters, done)
		return
	}
	if !l.isChanged {
		done()
		return
	}
	model := l.model
	model.Cuts = r.listCuts()
	for _, partition := range l.partitions {
		model.Partitions = append(model.Partitions, *partition)
	}
	l.isChanged, l.isSending = false, true
	r.world.SetLinks(&model, func(err error) {
		if r.failOnError("set the links", err) {
			return
		}
		waiters := l.waiters
		l.isSending, l.waiters = false, nil
		r.applyLinks(func() {
			for _, waiter := range waiters {
				waiter()
			}
		})
		done()
	})
}
