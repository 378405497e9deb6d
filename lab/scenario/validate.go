package scenario

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/world"
)

const (
	defaultCoordinatorCount = 3
	// maxIDPrefixLength bounds the keys that are tried for each clustered id.
	maxIDPrefixLength = 12
	// maxClockDrift is half of what the protocol allows between two clocks.
	maxClockDrift = 0.02
	maxExponent   = 10
	maxWeight     = 1e9
)

var phases = []history.Phase{history.ServeBoth, history.PreferNew, history.NewOnly}

// GetCoordinatorCount returns CoordinatorCount or its default.
func (s *Scenario) GetCoordinatorCount() int {
	return cmp.Or(s.CoordinatorCount, defaultCoordinatorCount)
}

// Validate reports every impossible value or combination, by its key in the file.
func (s *Scenario) Validate() error {
	parameters, err := s.GetParameters()
	v := validator{Scenario: s, defects: &[]error{err}}
	v.require(s.Name != "", "name is missing")
	requireRange(v, "duration", s.Duration, 1, maxDuration)
	v.requireDuration("join_duration", s.JoinDuration)
	v.requireDuration("ready_timeout", s.ReadyTimeout)
	requireRange(v, "coordinators", s.GetCoordinatorCount(), 1, identity.MaxCommitteeSize)
	requireOption(v, "defaults", s.Defaults, DefaultsDevelopment, DefaultsProduction)
	v.requireShare("power_loss_share", s.GetPowerLossShare())
	requireOption(v, "start_phase", s.StartPhase, phases...)
	for _, phase := range s.ExpectedPhases {
		v.require(slices.Contains(phases, phase), "expected_phases has %q, expected one of %q", phase, phases)
	}
	v.enterObject("network").checkNetwork()
	v.enterObject("machines").checkMachines()
	for i := range s.Cohorts {
		v.enterElement("cohorts", i).checkCohort(i, &parameters)
	}
	v.require(s.countPeers(func(c Cohort) bool { return c.Role == config.RoleServer }) > 0, "cohorts has no server")
	v.checkStartPhase(&parameters)
	if s.Preload != (Preload{}) {
		v.enterObject("preload").checkPreload()
	}
	for i := range s.Records {
		v.enterElement("records", i).checkGroup(i)
	}
	for i, load := range s.Lookups {
		v.enterElement("lookups", i).checkLookups(load)
	}
	for i, event := range s.Timeline {
		v.enterElement("timeline", i).checkEvent(event)
	}
	for i := range s.Stages {
		v.enterElement("stages", i).checkStage(i)
	}
	v.enterObject("checks").checkChecks()
	for i, target := range s.Targets {
		v.enterElement("targets", i).checkTarget(target)
	}
	for i, window := range s.Windows {
		v := v.enterElement("windows", i)
		v.require(window.Name != "", "name is missing")
		v.requireWindow(window.From, window.Until)
	}
	return errors.Join(*v.defects...)
}

// GetPeerCount returns the number of servers and clients in the warm-up.
func (s *Scenario) GetPeerCount() int { return s.countPeers(func(Cohort) bool { return true }) }

func (s *Scenario) countPeers(isIncluded func(Cohort) bool) (count int) {
	for _, cohort := range s.Cohorts {
		if isIncluded(cohort) {
			count += cohort.Count
		}
	}
	return count
}

func (v validator) checkNetwork() {
	v.requireDuration("jitter", v.Network.Jitter)
	v.requireShare("loss", v.Network.Loss)
	requireRange(v, "max_packet_size", v.Network.MaxPacketSize, 0, 1<<16)
	regions := v.Network.Regions
	for i, region := range regions {
		v := v.enterElement("regions", i)
		v.requireName(v.listRegionNames(), i)
		v.require(region.Weight > 0 && region.Weight <= maxWeight, "weight is %g, expected above 0 and at most %g", region.Weight, maxWeight)
		v.require(len(region.RTTMilliseconds) == len(regions), "rtt_ms has %d entries, expected one for each of the %d regions", len(region.RTTMilliseconds), len(regions))
		for j, rtt := range region.RTTMilliseconds {
			requireRange(v, "rtt_ms", rtt, 0, 60_000)
			if j < i && i < len(regions[j].RTTMilliseconds) {
				reverse := regions[j].RTTMilliseconds[i]
				v.require(rtt == reverse, "rtt_ms[%d] is %g, but region %q gives %g; expected a symmetric matrix", j, rtt, regions[j].Name, reverse)
			}
		}
	}
}

func (v validator) checkCohort(index int, parameters *config.Parameters) {
	cohort := v.Cohorts[index]
	v.requireName(v.listCohortNames(), index)
	v.require(cohort.Role == config.RoleServer || cohort.Role == config.RoleClient, "role is %q, expected %q or %q", cohort.Role, config.RoleServer, config.RoleClient)
	requireRange(v, "count", cohort.Count, 0, 1<<23)
	v.require(!cohort.HasEvenRegions || len(cohort.Regions) == 0 && len(v.Network.Regions) > 0, "even_regions needs network.regions, and excludes regions")
	for _, name := range cohort.Regions {
		v.require(v.FindRegion(name) >= 0, "regions has %q, expected one of %q", name, v.listRegionNames())
	}
	for i, point := range cohort.Upgraded {
		v := v.enterElement("upgraded", i)
		v.requireInstant("at", point.At)
		v.requireShare("share", point.Share)
		v.require(i == 0 || point.At >= cohort.Upgraded[i-1].At, "at is %s, which precedes the previous point", point.At)
	}
	v.enterObject("link").checkLink(cohort.Link)
	v.checkIDPrefix(cohort.IDPrefix, maxIDPrefixLength)
	requireRange(v, "max_clock_drift", cohort.MaxClockDrift, 0, maxClockDrift)
	// Two clocks may be off in opposite directions.
	maxOffset := parameters.ClockTolerance/2 - time.Duration(cohort.MaxClockDrift*float64(world.ClockStepInterval))
	requireRange(v, "max_clock_offset", cohort.MaxClockOffset, 0, Duration(maxOffset))
	requireRange(v, "max_entries_per_writer", cohort.MaxEntriesPerWriter, 0, maxCount)
	v.require(cohort.MaxEntriesPerWriter == 0 || cohort.Role == config.RoleServer, "max_entries_per_writer applies only with the role %q", config.RoleServer)
	if churn := cohort.Churn; churn != nil {
		v.enterObject("churn").checkChurn(churn)
	}
}

func (v validator) checkIDPrefix(prefix string, maxLength int) {
	v.require(len(prefix) <= maxLength && strings.Trim(prefix, "01") == "", "id_prefix is %q, expected at most %d binary digits", prefix, maxLength)
}

func (v validator) checkLink(link Link) {
	v.requireDuration("delay", link.Delay)
	v.requireShare("loss", link.Loss)
	v.require(link.BytesPerSecond == 0 || link.BytesPerSecond >= 1, "bytes_per_second is %g, expected 0 (no limit) or at least 1", link.BytesPerSecond)
}

func (v validator) checkChurn(churn *Churn) {
	requireRange(v, "rate_per_hour", churn.RatePerHour, 0.001, 3600)
	v.require(churn.SessionShape == 0 || churn.SessionShape > 1, "session_shape is %g, expected above 1, or 0 for exponential sessions", churn.SessionShape)
	v.requireShare("graceful_share", churn.GracefulShare)
	v.requireShare("new_address_share", churn.NewAddressShare)
	v.requireDuration("downtime", churn.Downtime)
	for _, mode := range slices.Sorted(maps.Keys(churn.ReturnWeights)) {
		weight := churn.ReturnWeights[mode]
		v.require(slices.Contains(ListReturnModes(), mode), "return has the key %q, expected one of %q", mode, ListReturnModes())
		v.require(weight > 0 && weight <= maxWeight, "return.%s is %g, expected above 0 and at most %g", mode, weight, maxWeight)
	}
}

// checkStartPhase requires that the first upgraded shares open the phase's gate.
func (v validator) checkStartPhase(parameters *config.Parameters) {
	gate := map[history.Phase]float64{history.PreferNew: parameters.PreferNewGate, history.NewOnly: parameters.NewOnlyGate}[v.StartPhase]
	for _, role := range []config.Role{config.RoleServer, config.RoleClient} {
		var count, upgradedCount int
		for _, cohort := range v.Cohorts {
			if cohort.Role == role {
				count, upgradedCount = count+cohort.Count, upgradedCount+CountShare(cohort.Upgraded.GetShare(0), cohort.Count)
			}
		}
		v.require(float64(upgradedCount)+1e-6 >= gate*float64(count), "start_phase %q needs an upgraded share of %g, but %d of %d %ss start upgraded", v.StartPhase, gate, upgradedCount, count, role)
	}
}

func (v validator) checkPreload() {
	requireRange(v, "count", v.Preload.Count, 1, maxCount)
	// A provider's records are written in one batch.
	requireRange(v, "providers", v.Preload.ProviderCount, (v.Preload.Count-1)/announce.MaxCallSize+1, max(v.Preload.Count, 1))
}

func (v validator) checkGroup(index int) {
	group := v.Records[index]
	v.requireName(v.listGroupNames(), index)
	requireRange(v, "count", group.Count, 1, maxCount/len(v.Records))
	v.requireInstant("at", group.At)
	requireRange(v, "over", group.Over, 0, max(v.Duration-group.At, 0))
	requireRange(v, "tracked", group.TrackedCount, 0, max(group.Count, 0))
	requireRange(v, "planted_holders", group.PlantedHolderCount, 0, keyspace.ReplicaCount)
	if group.PlantedHolderCount > 0 {
		v.checkKeys(group, "a planted group", eventKeys{optional: []string{"name", "count", "at", "over", "planted_holders"}})
		return
	}
	if group.IsBackground {
		v.checkKeys(group, "a background group", eventKeys{optional: []string{"name", "count", "at", "over", "background", "cohort", "providers", "provider_skew", "batch_size", "timeout"}})
	}
	peerCount := v.checkPeerSource(group.Cohort)
	requireRange(v, "providers", group.ProviderCount, 0, peerCount)
	requireRange(v, "provider_skew", group.ProviderSkew, 0, maxExponent)
	for i, option := range group.ProvidersPerCID {
		v := v.enterElement("providers_per_cid", i)
		requireRange(v, "count", option.Count, 1, cmp.Or(group.ProviderCount, peerCount))
		v.require(option.Weight > 0 && option.Weight <= maxWeight, "weight is %g, expected above 0 and at most %g", option.Weight, maxWeight)
	}
	requireRange(v, "batch_size", group.BatchSize, 0, announce.MaxCallSize)
	v.requireDuration("timeout", group.Timeout)
	requireOption(v, "then", group.Then, EndingStay, EndingStop, EndingWithdraw, EndingProvideAgain, EndingLeave)
	v.requireShare("race_share", group.RaceShare)
	v.require(group.Then == "" || len(group.Steps) == 0, "then and steps are both set, expected at most one")
	for i, step := range group.Steps {
		v.enterElement("steps", i).checkStep(step)
	}
}

// checkPeerSource requires that a cohort, or all for an empty name, starts with
// peers, and returns their number.
func (v validator) checkPeerSource(name string) int {
	requireOption(v, "cohort", name, v.listCohortNames()...)
	count := v.countPeers(func(c Cohort) bool { return name == "" || c.Name == name })
	v.require(count > 0 || v.FindCohort(name) < 0, "cohort %q has count 0, expected at least one peer", name)
	return count
}

func (v validator) checkLookups(load LookupLoad) {
	requireRange(v, "rate", load.Rate, 0.001, 1e6)
	v.requireWindow(load.From, load.Until)
	if index := v.FindCohort(load.Cohort); load.IsCold {
		v.require(index >= 0 && v.Cohorts[index].Role == config.RoleClient, "cohort is %q, but cold needs the name of a cohort of clients", load.Cohort)
	} else {
		v.checkPeerSource(load.Cohort)
	}
	requireOption(v, "group", load.Group, v.listObservedGroupNames()...)
	v.requireShare("absent_share", load.AbsentShare)
	v.require(len(v.Records) > 0 || load.AbsentShare == 1, "absent_share is %g, but records is empty; expected 1", load.AbsentShare)
	requireRange(v, "zipf", load.Zipf, 0, maxExponent)
	requireRange(v, "top", load.TopCount, 0, maxCount)
	v.requireDuration("timeout", load.Timeout)
	requireRange(v, "limit", load.Limit, 0, maxCount)
}

func (v validator) checkChecks() {
	v.requireDuration("holder_interval", v.Checks.HolderInterval)
	v.requireDuration("recovery_allowance", v.Checks.RecoveryAllowance)
	v = v.enterObject("pacing")
	requireRange(v, "bytes_per_second", v.Checks.Pacing.BytesPerSecond, 0, 1e12)
	requireRange(v, "requests_per_second", v.Checks.Pacing.RequestsPerSecond, 0, 1e12)
	requireRange(v, "destinations_per_bin", v.Checks.Pacing.DestinationsPerBin, 0, maxCount)
}

func (v validator) checkTarget(target Target) {
	v.require(target.Metric != "", "metric is missing")
	requireOption(v, "metric", target.Metric, MetricFound, MetricNotFound, MetricStored, MetricReplicated)
	v.require(target.MinShare > 0 && target.MinShare <= 1, "min_share is %g, expected above 0 and at most 1", target.MinShare)
	v.require(target.Metric != MetricReplicated || target.HasWindow(), "from is missing, which the metric %q needs", MetricReplicated)
	v.requireWindow(target.GetFrom(), target.Until)
}

// listObservedGroupNames returns the groups whose ids lookups and selectors can name.
func (v validator) listObservedGroupNames() []string {
	return slices.DeleteFunc(v.listGroupNames(), func(name string) bool { return v.Records[v.FindGroup(name)].IsBackground })
}
