package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// The limits keep counts and sums of durations far from overflow.
const (
	maxDuration = Duration(365 * 24 * time.Hour)
	maxCount    = 1 << 28
)

// validator collects defects, so that a user sees all of them at once.
type validator struct {
	*Scenario
	defects *[]error
	// path is the prefix of the keys being checked, such as "cohorts[1].".
	path string
}

func (v validator) enterObject(key string) validator {
	v.path += key + "."
	return v
}

func (v validator) enterElement(key string, index int) validator {
	return v.enterObject(fmt.Sprintf("%s[%d]", key, index))
}

// require records a defect unless condition holds. format starts with a key.
func (v validator) require(condition bool, format string, arguments ...any) {
	if !condition {
		*v.defects = append(*v.defects, fmt.Errorf("%s%s", v.path, fmt.Sprintf(format, arguments...)))
	}
}

func requireRange[T cmp.Ordered](v validator, key string, value, minimum, maximum T) {
	v.require(value >= minimum && value <= maximum, "%s is %v, expected %v to %v", key, value, minimum, maximum)
}

// requireOption accepts the empty value too.
func requireOption[T ~string](v validator, key string, value T, options ...T) {
	v.require(value == "" || slices.Contains(options, value), "%s is %q, expected one of %q", key, value, options)
}

func (v validator) requireShare(key string, share float64) { requireRange(v, key, share, 0, 1) }

func (v validator) requireDuration(key string, duration Duration) {
	requireRange(v, key, duration, 0, maxDuration)
}

// requireInstant requires a time within the run.
func (v validator) requireInstant(key string, instant Duration) {
	requireRange(v, key, instant, 0, max(v.Duration, 0))
}

// requireWindow requires an interval within the run. A zero until is its end.
func (v validator) requireWindow(from, until Duration) {
	v.requireInstant("from", from)
	v.requireInstant("until", until)
	v.require(from < cmp.Or(until, v.Duration), "from (%s) must be before until (%s)", from, cmp.Or(until, v.Duration))
}

// requireName requires that names[index] is set and differs from the earlier names.
func (v validator) requireName(names []string, index int) {
	v.require(names[index] != "", "name is missing")
	v.require(names[index] == "" || slices.Index(names, names[index]) == index, "name %q is repeated", names[index])
}

func listNames[T any](elements []T, getName func(T) string) (names []string) {
	for _, element := range elements {
		names = append(names, getName(element))
	}
	return names
}

func (s *Scenario) listRegionNames() []string {
	return listNames(s.Network.Regions, func(region Region) string { return region.Name })
}

func (s *Scenario) listCohortNames() []string {
	return listNames(s.Cohorts, func(cohort Cohort) string { return cohort.Name })
}

func (s *Scenario) listGroupNames() []string {
	return listNames(s.Records, func(group RecordGroup) string { return group.Name })
}

// FindRegion returns the index of a region, or -1.
func (s *Scenario) FindRegion(name string) int { return slices.Index(s.listRegionNames(), name) }

// FindCohort returns the index of a cohort, or -1.
func (s *Scenario) FindCohort(name string) int { return slices.Index(s.listCohortNames(), name) }

// FindGroup returns the index of a record group, or -1.
func (s *Scenario) FindGroup(name string) int { return slices.Index(s.listGroupNames(), name) }
