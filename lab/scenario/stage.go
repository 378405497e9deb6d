package scenario

import (
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/config"
)

// maxStageRate bounds the calls per second of a stage.
const maxStageRate = 1e6

// StageAction is what a stage measures.
type StageAction string

// The stage actions. docs/benchmarks.md describes them.
const (
	StageAnnounce   StageAction = "announce"
	StageRenew      StageAction = "renew"
	StagePace       StageAction = "pace"
	StageChurn      StageAction = "churn"
	StageLookups    StageAction = "lookups"
	StageFlashCrowd StageAction = "flash_crowd"
	StageUpkeep     StageAction = "upkeep"
	StageAnswer     StageAction = "answer"
)

// stageKeys lists the keys of each action, besides those that all have.
var stageKeys = map[StageAction]eventKeys{
	StageAnnounce:   {required: []string{"ids"}, optional: []string{"peer_ids", "readers", "rate", "duration", "wave_size", "peer_providers"}},
	StageRenew:      {optional: []string{"changed_share", "wave_size", "peer_providers"}},
	StagePace:       {required: []string{"ids", "duration"}},
	StageChurn:      {required: []string{"duration"}},
	StageLookups:    {required: []string{"rate", "duration"}},
	StageFlashCrowd: {required: []string{"crowd_rate", "readers", "rate", "duration"}},
	StageUpkeep:     {required: []string{"readers", "rate", "duration"}},
	StageAnswer:     {required: []string{"rate", "duration"}, optional: []string{"first_contact", "plain_key"}},
}

// Stage is one measurement of wayfern-lab compare. It starts when the previous one has ended.
type Stage struct {
	Name   string      `json:"name"`
	Action StageAction `json:"action"`
	// Cohort acts. It starts with the first stage that names it.
	Cohort string `json:"cohort"`
	// IsWayfernOnly skips the stage on go-libp2p-kad-dht.
	IsWayfernOnly bool `json:"wayfern_only,omitempty"`
	// IDCount is the new content ids of each provider. PeerIDCount, if not zero,
	// replaces it on go-libp2p-kad-dht.
	IDCount     int `json:"ids,omitempty"`
	PeerIDCount int `json:"peer_ids,omitempty"`
	// WaveSize, if not zero, is the providers that run at a time. PeerProviderCount,
	// if not zero, is the sample of them that go-libp2p-kad-dht runs.
	WaveSize          int `json:"wave_size,omitempty"`
	PeerProviderCount int `json:"peer_providers,omitempty"`
	// ChangedShare of each provider's ids is withdrawn, and as many are added.
	ChangedShare float64 `json:"changed_share,omitempty"`
	// Readers is the cohort that makes Rate lookups per second beside Cohort.
	Readers string  `json:"readers,omitempty"`
	Rate    float64 `json:"rate,omitempty"`
	// CrowdRate is the lookups of one content id per second.
	CrowdRate      float64  `json:"crowd_rate,omitempty"`
	Duration       Duration `json:"duration,omitempty"`
	IsFirstContact bool     `json:"first_contact,omitempty"`
	// IsPlainKey sends an old reader's read of one multihash in place of a prefix read.
	IsPlainKey bool `json:"plain_key,omitempty"`
}

func (v validator) checkStage(index int) {
	stage := v.Stages[index]
	v.requireName(listNames(v.Stages, func(stage Stage) string { return stage.Name }), index)
	keys, isKnown := stageKeys[stage.Action]
	if v.require(isKnown, "action is %q, expected one of %q", stage.Action, slices.Sorted(maps.Keys(stageKeys))); !isKnown {
		return
	}
	v.checkKeys(stage, "the action "+string(stage.Action), eventKeys{
		required: append([]string{"cohort"}, keys.required...), optional: append([]string{"name", "action", "wayfern_only"}, keys.optional...),
	})
	requireCohort := func(key, name string, role config.Role) {
		cohort := v.FindCohort(name)
		v.require(name == "" || cohort >= 0 && v.Cohorts[cohort].Role == role && v.Cohorts[cohort].Count > 0, "%s is %q, expected a cohort with at least one %s", key, name, role)
	}
	requireCohort("cohort", stage.Cohort, map[bool]config.Role{false: config.RoleClient, true: config.RoleServer}[stage.Action == StageChurn])
	requireCohort("readers", stage.Readers, config.RoleClient)
	requireRange(v, "ids", stage.IDCount, 0, maxCount/len(v.Stages))
	requireRange(v, "peer_ids", stage.PeerIDCount, 0, maxCount/len(v.Stages))
	requireRange(v, "wave_size", stage.WaveSize, 0, maxCount)
	requireRange(v, "peer_providers", stage.PeerProviderCount, 0, maxCount)
	v.require(stage.PeerProviderCount == 0 || stage.WaveSize > 0, "peer_providers needs wave_size")
	v.requireShare("changed_share", stage.ChangedShare)
	requireRange(v, "rate", stage.Rate, 0, maxStageRate)
	requireRange(v, "crowd_rate", stage.CrowdRate, 0, maxStageRate)
	v.requireInstant("duration", stage.Duration)
	v.require(stage.Action != StageAnnounce || (stage.Readers == "") == (stage.Rate == 0) && (stage.Rate == 0) == (stage.Duration == 0), "readers, rate and duration must be set together")
}
