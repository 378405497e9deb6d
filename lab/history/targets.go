package history

// Targets has what the scenario of a run on several machines expects beyond the promises.
// One machine emits it when the load starts.
type Targets struct {
	Rates []RateTarget `json:"rates,omitempty"`
	// Phases, if not empty, is the exact sequence of installed phases.
	Phases []Phase `json:"phases,omitempty"`
}

// RateTarget is a lower bound of a success rate. It is missed if there is no sample.
type RateTarget struct {
	// Metric is "found", "not_found", "stored" or "replicated", as in a scenario.
	Metric   string  `json:"metric"`
	MinShare float64 `json:"min_share"`
	// The target counts the calls that are scheduled in [From, Until), or if Until is 0, all outside faults.
	From  Time `json:"from,omitempty"`
	Until Time `json:"until,omitempty"`
}
