package runner

import (
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

// Member is the first start of a node.
type Member struct {
	world.NodeSpec
	// Cohort is empty for a coordinator.
	Cohort string
}

// Plan is the first population of a scenario, for a caller that starts it itself.
type Plan struct {
	Config world.Config
	Links  world.Links
	// Members is indexed by NodeID.
	Members []Member
}

// NewPlan draws the keys, regions and versions of a valid scenario, as Run does.
func NewPlan(s *scenario.Scenario) (*Plan, error) {
	r, worldConfig, err := newRunner(s, Options{})
	if err != nil {
		return nil, err
	}
	r.addCohorts()
	plan := &Plan{Config: worldConfig, Links: r.links.model}
	for _, n := range r.population.nodes {
		member := Member{NodeSpec: world.NodeSpec{ID: n.id, Key: n.seed, Role: n.role, Disk: world.DiskWiped}}
		if n.slot != nil {
			member.Version, member.Cohort = n.slot.version, n.slot.cohort.Name
		}
		plan.Members = append(plan.Members, member)
	}
	return plan, nil
}
