package cli

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/wayfern/wayfern/internal/lookup"
)

// shortIDLength is the end of a peer id that a trace shows. All ids begin alike.
const shortIDLength = 8

// formatTrace returns one line for each request, and the reason for the outcome.
func formatTrace(outcome lookup.Outcome, trace *lookup.Trace) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "HOP\tKEYSPACE\tSENT\tRTT\tSERVER\tADDRESS\tREPLY")
	for _, request := range trace.Requests {
		id, space, roundTrip := request.Server.ID.String(), fmt.Sprintf("v%d", request.Keyspace), "-"
		if request.IsDelegated {
			space += " bridge"
		}
		if request.Status != lookup.StatusPending {
			roundTrip = formatMilliseconds(request.RoundTrip)
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t*%s\t%s\t%s\n", request.HopCount, space, formatMilliseconds(request.SendTime), roundTrip,
			id[len(id)-shortIDLength:], request.Server.Address, escapeControlCharacters(describeReply(request)))
	}
	_ = table.Flush() // a strings.Builder cannot fail
	fmt.Fprintf(&text, "%s after %s, %s and %s: %s\n", outcome, formatMilliseconds(trace.Duration),
		formatCount(trace.HopCount, "hop"), formatCount(len(trace.Requests), "request"), escapeControlCharacters(trace.Reason))
	return text.String()
}

func describeReply(request lookup.TracedRequest) string {
	switch request.Status {
	case lookup.StatusPending:
		return "none before the outcome"
	case lookup.StatusFailed:
		return "failed: " + request.Reason
	}
	var parts []string
	switch {
	case request.ClaimCount > 0:
		parts = append(parts, formatCount(request.ClaimCount, "record")+" with "+formatCount(request.ProviderCount, "new provider"))
	case request.IsAuthoritative:
		parts = append(parts, "proves absence")
	default:
		parts = append(parts, "no record")
	}
	if request.ContactCount > 0 {
		parts = append(parts, formatCount(request.ContactCount, "contact"))
	}
	if request.HasView {
		parts = append(parts, "the replica set")
	}
	if !request.IsAuthoritative && request.Reason != "" {
		return strings.Join(parts, ", ") + "; no proof: " + request.Reason
	}
	return strings.Join(parts, ", ")
}

func formatMilliseconds(duration time.Duration) string {
	return fmt.Sprintf("%.1f ms", duration.Seconds()*1000)
}

func formatCount(count int, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}
