package scenario

// Ending is what the providers of a group do once they have announced it.
type Ending string

// The endings.
const (
	// EndingStay keeps renewing the records. It is the default.
	EndingStay Ending = "stay"
	// EndingStop withdraws the records at expiry, so they lapse.
	EndingStop Ending = "stop"
	// EndingWithdraw withdraws the records, which hides them.
	EndingWithdraw Ending = "withdraw"
	// EndingProvideAgain is EndingWithdraw, followed by a second announce.
	EndingProvideAgain Ending = "provide-again"
	// EndingLeave crashes the provider for good; a new peer replaces it.
	EndingLeave Ending = "leave"
)

// RecordGroup is content ids that are announced alike.
type RecordGroup struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
	// Each announce starts at a uniformly random time from At to At+Over.
	At   Duration `json:"at,omitempty"`
	Over Duration `json:"over,omitempty"`
	// Cohort has the providers. Empty is all peers.
	Cohort string `json:"cohort,omitempty"`
	// ProviderCount is the number of providers. Zero is all of Cohort.
	ProviderCount int `json:"providers,omitempty"`
	// ProviderSkew is the Zipf exponent of the providers' sizes.
	ProviderSkew float64 `json:"provider_skew,omitempty"`
	// ProvidersPerCID is a distribution. Empty gives each id one provider.
	ProvidersPerCID []WeightedCount `json:"providers_per_cid,omitempty"`
	// BatchSize is the most ids in one announce. Zero is 1.
	BatchSize int `json:"batch_size,omitempty"`
	// Timeout is that of an announce. Zero is the product's default.
	Timeout Duration `json:"timeout,omitempty"`
	Then    Ending   `json:"then,omitempty"`
	// Steps follow each announce of the group, in order. They exclude Then.
	Steps []Step `json:"steps,omitempty"`
	// TrackedCount is the number of ids, from the first, whose holders are sampled.
	TrackedCount int `json:"tracked,omitempty"`
	// RaceShare of the announces get one lookup while they run and one as they end.
	RaceShare float64 `json:"race_share,omitempty"`
	// IsBackground means that no lookup asks for the ids, and the history
	// has only their counts.
	IsBackground bool `json:"background,omitempty"`
	// PlantedHolderCount, if not zero, writes each record directly to that many
	// random servers of its closest 20 instead of announcing it, and tracks it.
	PlantedHolderCount int `json:"planted_holders,omitempty"`
}

// WeightedCount is one value of a distribution.
type WeightedCount struct {
	Count  int     `json:"count"`
	Weight float64 `json:"weight"`
}

// LookupLoad is an open-loop Poisson stream of lookups.
type LookupLoad struct {
	// Rate is in lookups per second.
	Rate float64  `json:"rate"`
	From Duration `json:"from,omitempty"`
	// Until is the end of the run if zero.
	Until Duration `json:"until,omitempty"`
	// Cohort has the readers. Empty is all peers.
	Cohort string `json:"cohort,omitempty"`
	// Group has the content. Empty is all groups.
	Group string `json:"group,omitempty"`
	// AbsentShare of the lookups ask for content that nobody announces, as do
	// all lookups before the first announce has ended.
	AbsentShare float64 `json:"absent_share,omitempty"`
	// Zipf is the exponent of popularity, by order of announcement.
	Zipf float64 `json:"zipf,omitempty"`
	// TopCount limits the stream to the most popular ids: 1 is a flash crowd.
	TopCount int `json:"top,omitempty"`
	// IsCold starts a new client of Cohort for each lookup.
	IsCold bool `json:"cold,omitempty"`
	// Timeout and Limit are the product's defaults if zero.
	Timeout Duration `json:"timeout,omitempty"`
	Limit   int      `json:"limit,omitempty"`
}

// Preload is signed records that are written directly to their 20 closest servers in
// both keyspaces during the warm-up. No lookup asks for them, and their providers never run.
type Preload struct {
	Count         int `json:"count"`
	ProviderCount int `json:"providers"`
}
