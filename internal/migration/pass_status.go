package migration

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/migration/completeness"
)

// maxNamedProviderCount bounds the providers in a line of the status.
const maxNamedProviderCount = 5

func getPassStatus(runner passRunner) *completeness.Status {
	if runner == nil {
		return nil
	}
	return runner.GetStatus()
}

// describeMarkWait says what delays the mark of v2.
func (g *governor) describeMarkWait(s *state, input *planInput) string {
	switch timer := s.planner.getTimer(newVersion); {
	case !timer.hasExpired(input.now) && input.isOldStopped():
		return "the records that only v1 has to expire, in " + formatDuration(timer.deadline.Since(input.now))
	case !timer.hasExpired(input.now):
		return "v2 to hold every stored record, in " + formatDuration(timer.deadline.Since(input.now))
	}
	return g.describeConversionWait()
}

func (g *governor) describeConversionWait() string {
	switch pass := getPassStatus(g.conversion); {
	case pass == nil:
	case pass.UnheldRangeCount > 0:
		return fmt.Sprintf("more servers to upgrade: %d ranges of v1 have no upgraded holder to convert their records", pass.UnheldRangeCount)
	case pass.MissingCount > 0:
		return "v2's servers to accept the records of the blocking providers, or an operator to run `wayfern migration waive-provider`"
	case pass.StalledRangeCount > 0:
		return fmt.Sprintf("the holders of %d ranges of v1 to answer: all but 2 replicas must, and one that is upgraded and caught up", pass.StalledRangeCount)
	}
	return "upgraded holders to convert v1's records into v2"
}

func formatConversion(pass *completeness.Status) string {
	return fmt.Sprintf("%s of v1 done: %d records checked, %d converted into v2, %d missing there (%s ago)",
		formatShare(pass.DoneShare), pass.CheckedCount, pass.ConvertedCount, pass.MissingCount, formatSeconds(pass.AgeSeconds))
}

func formatFillCheck(pass *completeness.Status) string {
	return fmt.Sprintf("%s of v2 done: %d records checked, %d whose provider has yet to fill v1 (%s ago)",
		formatShare(pass.DoneShare), pass.CheckedCount, pass.MissingCount, formatSeconds(pass.AgeSeconds))
}

func formatBlockingProviders(pass *completeness.Status) string {
	var texts []string
	for _, provider := range pass.BlockingProviders[:min(len(pass.BlockingProviders), maxNamedProviderCount)] {
		texts = append(texts, fmt.Sprintf("%s (%d missing)", provider.ID, provider.MissingCount))
	}
	if count := pass.BlockingProviderCount - len(texts); count > 0 {
		texts = append(texts, fmt.Sprintf("and %d more", count))
	}
	return strings.Join(texts, ", ")
}

// FormatWaiver says what policy.CommandWaiveProvider would give up.
func (s *Status) FormatWaiver(provider identity.PeerID) string {
	const consequence = "A keyspace can then be marked complete without that provider's records, which will be reported as not found until it has written them there."
	var findings []string
	for lacking, pass := range []*completeness.Status{oldVersion: s.FillCheck, newVersion: s.Conversion} {
		if pass == nil {
			continue
		}
		if index := slices.IndexFunc(pass.BlockingProviders, func(blocking completeness.ProviderStatus) bool { return blocking.ID == provider }); index >= 0 {
			findings = append(findings, fmt.Sprintf("v%d may lack %d or more records of %s.", lacking, pass.BlockingProviders[index].MissingCount, provider))
		}
	}
	if slices.Contains(s.WaivedProviders, provider) {
		findings = []string{fmt.Sprintf("%s is waived already.", provider)}
	} else if len(findings) == 0 {
		findings = []string{fmt.Sprintf("%s is not named as a blocking provider.", provider)}
	}
	return strings.Join(append(findings, consequence), "\n") + "\n"
}
