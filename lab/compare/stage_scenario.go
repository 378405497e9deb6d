package compare

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/lab/scenario"
)

const (
	// minScaledIDCount keeps Narrow from shrinking a small provider.
	minScaledIDCount = 1000
	// maxRunIDCount bounds the memory of the catalog, at about 50 bytes an id.
	maxRunIDCount = 100_000_000
)

// validateStages reports the parts of a valid scenario that its stages would ignore.
func validateStages(s *scenario.Scenario) error {
	var defects []error
	if len(s.Records)+len(s.Lookups)+len(s.Timeline)+len(s.Targets) > 0 {
		defects = append(defects, errors.New("stages excludes records, lookups, timeline and targets"))
	}
	for i, cohort := range s.Cohorts {
		if cohort.Churn != nil || len(cohort.Upgraded) > 1 {
			defects = append(defects, fmt.Errorf("cohorts[%d]: stages excludes churn and more than 1 point in upgraded", i))
		}
	}
	idCount, firstServerCount := 0, 0
	for _, cohort := range s.Cohorts {
		if cohort.Role == config.RoleServer && !isReplacement(s, cohort.Name) {
			firstServerCount += cohort.Count
		}
	}
	for i, stage := range s.Stages {
		memberCount := s.Cohorts[s.FindCohort(stage.Cohort)].Count
		if idCount += max(stage.IDCount, stage.PeerIDCount) * memberCount; stage.Action == scenario.StageChurn && memberCount >= firstServerCount {
			defects = append(defects, fmt.Errorf("stages[%d].cohort has as many servers as the rest of the network, %d, or more", i, firstServerCount))
		}
		if stage.WaveSize > 0 && slices.ContainsFunc(s.Stages, func(other scenario.Stage) bool {
			return other.Readers == stage.Cohort || other.Cohort == stage.Cohort && other.WaveSize == 0
		}) {
			defects = append(defects, fmt.Errorf("stages[%d].wave_size is set, but another use of the cohort %q needs all of it running", i, stage.Cohort))
		}
		if stage.Action == scenario.StageAnswer && len(s.Network.Regions) > 0 {
			defects = append(defects, fmt.Errorf("stages[%d]: the action answer uses plain sockets, and excludes network.regions", i))
		}
	}
	if idCount > maxRunIDCount {
		defects = append(defects, fmt.Errorf("the providers announce %d ids in all stages, expected at most %d", idCount, maxRunIDCount))
	}
	return errors.Join(defects...)
}

// isReplacement reports whether cohort joins only in a stage with the action churn.
func isReplacement(s *scenario.Scenario, cohort string) bool {
	return slices.ContainsFunc(s.Stages, func(stage scenario.Stage) bool { return stage.Action == scenario.StageChurn && stage.Cohort == cohort })
}

func hasAction(s *scenario.Scenario, action scenario.StageAction) bool {
	return slices.ContainsFunc(s.Stages, func(stage scenario.Stage) bool { return stage.Action == action })
}

// Narrow keeps only the stages in names, unless that is empty, and scales all
// counts of ids down until no stage announces more than maxIDCount, unless that is 0.
// Cohorts of servers that only a removed stage adds become empty.
func Narrow(s *scenario.Scenario, names []string, maxIDCount int) error {
	if maxIDCount < 0 {
		return fmt.Errorf("the limit of ids is %d, expected 0 or more", maxIDCount)
	}
	var known []string
	largestCount := 0
	for _, stage := range s.Stages {
		known, largestCount = append(known, stage.Name), max(largestCount, stage.IDCount*s.Cohorts[s.FindCohort(stage.Cohort)].Count)
	}
	for _, name := range names {
		if !slices.Contains(known, name) {
			return fmt.Errorf("the stage %q is unknown, expected one of %q", name, known)
		}
	}
	var kept []scenario.Stage
	for _, stage := range s.Stages {
		if len(names) > 0 && !slices.Contains(names, stage.Name) {
			if stage.Action == scenario.StageChurn {
				s.Cohorts[s.FindCohort(stage.Cohort)].Count = 0
			}
			continue
		}
		for _, count := range []*int{&stage.IDCount, &stage.PeerIDCount} {
			if maxIDCount > 0 && largestCount > maxIDCount && *count > minScaledIDCount {
				*count = max(*count*maxIDCount/largestCount, minScaledIDCount)
			}
		}
		kept = append(kept, stage)
	}
	s.Stages = kept
	return nil
}
