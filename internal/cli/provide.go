package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// provideSummary is the output of the provide command.
type provideSummary struct {
	Stored      int `json:"stored"`
	Unconfirmed int `json:"unconfirmed"`
	Invalid     int `json:"invalid"`
	// Holders has the keyspaces in which any record has a holder.
	Holders         []holderRange `json:"holders"`
	UnconfirmedCIDs []string      `json:"unconfirmed_cids"`
	// ranges has every keyspace.
	ranges map[keyspace.Version]holderRange
}

// holderRange is the fewest and the most holders of any record in one keyspace.
type holderRange struct {
	Keyspace keyspace.Version `json:"keyspace"`
	Min      int              `json:"min"`
	Max      int              `json:"max"`
}

func (s *provideSummary) add(result httpapi.ProvideResult) {
	if result.IsStored {
		s.Stored++
	} else {
		s.Unconfirmed++
		s.UnconfirmedCIDs = append(s.UnconfirmedCIDs, result.CID)
	}
	for version := keyspace.BaseVersion; version <= keyspace.MaxVersion; version++ {
		count := result.HolderCounts[version]
		r, exists := s.ranges[version]
		if !exists {
			r.Min = count
		}
		s.ranges[version] = holderRange{Keyspace: version, Min: min(r.Min, count), Max: max(r.Max, count)}
	}
}

func (s *provideSummary) finish(invalidCount int) {
	s.Invalid = invalidCount
	for _, version := range slices.Sorted(maps.Keys(s.ranges)) {
		if r := s.ranges[version]; r.Max > 0 {
			s.Holders = append(s.Holders, r)
		}
	}
}

func (s *provideSummary) format() string {
	var text strings.Builder
	fmt.Fprintf(&text, "stored %d, unconfirmed %d, invalid %d\n", s.Stored, s.Unconfirmed, s.Invalid)
	for _, r := range s.Holders {
		fmt.Fprintf(&text, "keyspace v%d: %d", r.Keyspace, r.Min)
		if r.Max > r.Min {
			fmt.Fprintf(&text, " to %d", r.Max)
		}
		text.WriteString(" holders\n")
	}
	return text.String()
}

func newProvideCommand() *cobra.Command {
	var input cidInput
	timeout, isJSON := announce.DefaultTimeout, false
	command := NewAPICommand("provide (CID... | --from-file FILE)", "Announce that the peer provides content ids", input.validateArguments,
		func(command *cobra.Command, client *httpapi.Client, arguments []string) error {
			summary := provideSummary{Holders: []holderRange{}, UnconfirmedCIDs: []string{}, ranges: map[keyspace.Version]holderRange{}}
			ctx, cancel := watchProcess(command.Context(), client, timeout+ResponseMargin)
			defer cancel()
			sendErr := input.forEachBatch(command, arguments, func(cids []string) error {
				response, err := client.Provide(ctx, cids, timeout)
				for _, result := range response.Results {
					summary.add(result)
				}
				for _, cid := range cids[min(len(response.Results), len(cids)):] {
					summary.add(httpapi.ProvideResult{CID: cid})
				}
				return err
			})
			if sendErr != nil && summary.Stored == 0 && getExitCode(sendErr) != ExitUnavailable {
				return sendErr
			}
			summary.finish(input.invalidCount)
			var err error
			if isJSON {
				err = PrintJSON(command, summary)
			} else {
				_, err = fmt.Fprint(command.OutOrStdout(), summary.format())
			}
			var unconfirmedErr error
			if summary.Unconfirmed > 0 {
				unconfirmedErr = newExitError(ExitUnavailable, "too few servers confirmed %d of the records; the peer keeps retrying them", summary.Unconfirmed)
			}
			return cmp.Or(sendErr, err, input.getInvalidError(), unconfirmedErr)
		})
	input.addFlag(command)
	AddTimeoutFlag(command, &timeout, "how long to try to confirm each batch of records")
	AddJSONFlag(command, &isJSON)
	return command
}
