package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/contentid"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/lookup"
)

func newFindCommand() *cobra.Command {
	timeout, isJSON, isTraced := lookup.DefaultTimeout, false, false
	list := &listFinder{}
	command := NewAPICommand("find (CID | --from-file FILE)", "Find the providers of content ids", cobra.MatchAll(list.input.validateArguments, cobra.MaximumNArgs(1)),
		func(command *cobra.Command, client *httpapi.Client, arguments []string) error {
			if list.timeout, list.isJSON = timeout, isJSON; len(arguments) == 0 {
				return list.run(command, client)
			}
			id, err := contentid.Parse(arguments[0])
			if err != nil {
				return markInvalidInput(err)
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout+ResponseMargin)
			defer cancel()
			find := client.Find
			if isTraced {
				find = client.TraceLookup
			}
			response, err := find(ctx, id.String(), timeout)
			if err != nil {
				// A peer that hangs or is stopping is one more cause of UNAVAILABLE.
				if getExitCode(err) != ExitUnavailable {
					return err
				}
				response = httpapi.FindResponse{Outcome: lookup.Unavailable, Providers: []httpapi.Provider{}, Reason: err.Error()}
			}
			response.CID = strings.TrimSpace(arguments[0])
			if isJSON {
				err = PrintJSON(command, response)
			} else {
				_, err = fmt.Fprint(command.OutOrStdout(), formatResponse(response))
			}
			if err != nil {
				return err
			}
			if response.IsPartial && !isJSON {
				command.PrintErrln("warning: the list may be partial: the lookup ended at its limit, or before a quorum of servers had answered")
			}
			return getOutcomeError(response)
		})
	AddTimeoutFlag(command, &timeout, "how long to look before reporting unavailable")
	command.Flags().BoolVar(&isTraced, "trace", false, "show each request, its reply and the reason for the outcome")
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object for each content id")
	command.Flags().BoolVar(&list.hasProgress, "progress", false, "show a progress bar on standard error (default: for a list, if only that is a terminal)")
	list.input.addFlag(command)
	command.MarkFlagsMutuallyExclusive("from-file", "trace")
	return command
}

func formatResponse(response httpapi.FindResponse) string {
	var text strings.Builder
	if response.Trace != nil {
		text.WriteString(formatTrace(response.Outcome, response.Trace))
	}
	for _, provider := range response.Providers {
		fmt.Fprintf(&text, "%s  expires %s\n", provider.ID, provider.ExpiresAt.Format(time.RFC3339))
		for _, address := range provider.Addresses {
			fmt.Fprintf(&text, "  %s\n", escapeControlCharacters(address))
		}
	}
	return text.String()
}

// escapeControlCharacters keeps another peer's text from driving the terminal.
func escapeControlCharacters(text string) string {
	quoted := fmt.Sprintf("%q", text)
	return quoted[1 : len(quoted)-1]
}

func getOutcomeError(response httpapi.FindResponse) error {
	switch response.Outcome {
	case lookup.Found:
		return nil
	case lookup.NotFound:
		return newExitError(ExitNotFound, "not found: the network has no record for this content")
	case lookup.Unavailable:
		return newExitError(ExitUnavailable, "unavailable: %s", escapeControlCharacters(response.Reason))
	case lookup.VersionRefused:
		return newExitError(ExitVersionRefused, "version refused: %s", escapeControlCharacters(response.Reason))
	}
	return fmt.Errorf("the API returned the unknown outcome %q", response.Outcome)
}
