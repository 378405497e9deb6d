package compare

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/openloop"
)

// callKind is the expected result of a call.
type callKind string

const (
	kindFound    callKind = "first_provider"
	kindNotFound callKind = "not_found"
	kindAnnounce callKind = "announce"
)

// sample is one judged call.
type sample struct {
	kind    callKind
	start   history.Time
	caller  history.Peer
	content history.Content
	// provider is the first peer that announced the content of a kindFound.
	provider history.Peer
	// isFirstRequest means that no earlier lookup by the same reader asked for the content, so none of its caches has it.
	isFirstRequest bool
	// latency is checker.InfiniteLatency without the right answer.
	latency time.Duration
	// isWrong means a false answer, as opposed to none.
	isWrong bool
	// hopCount and requestCount are 0 if the system does not report them.
	hopCount, requestCount int
}

// announcement is what a history says about one content id.
type announcement struct {
	providers []history.Peer
	// endTime is when its first announce ended, and storedTime when one first succeeded, or 0.
	endTime, storedTime history.Time
}

// judgeCalls returns the calls in a history that is sorted by time, by one rule
// for both systems. It omits aborted calls, and lookups that precede the end of
// their content's first announce.
func judgeCalls(events []history.Event) (samples []sample) {
	announcements, startTimes := map[history.Content]*announcement{}, map[uint64]history.Time{}
	var lookups []history.Event
	for _, event := range events {
		switch {
		case event.AnnounceStart != nil:
			start, content := event.AnnounceStart, event.AnnounceStart.Contents[0]
			startTimes[start.Call], announcements[content] = event.Time, cmp.Or(announcements[content], &announcement{})
			announcements[content].providers = append(announcements[content].providers, start.Provider)
		case event.AnnounceEnd != nil && event.AnnounceEnd.Results[0].Outcome != history.Aborted:
			end, result := event.AnnounceEnd, event.AnnounceEnd.Results[0]
			announced := announcements[result.Contents[0]]
			judged := sample{kind: kindAnnounce, start: startTimes[end.Call], caller: end.Provider, content: result.Contents[0], latency: checker.InfiniteLatency}
			if announced.endTime = cmp.Or(announced.endTime, event.Time); result.Outcome == history.Stored {
				announced.storedTime, judged.latency = cmp.Or(announced.storedTime, event.Time), event.Time-judged.start
			}
			samples = append(samples, judged)
		case event.Lookup != nil && event.Lookup.Outcome != history.Aborted:
			lookups = append(lookups, event)
		}
	}
	slices.SortFunc(lookups, func(a, b history.Event) int { return cmp.Compare(a.Lookup.Scheduled, b.Lookup.Scheduled) })
	type request struct {
		reader  history.Peer
		content history.Content
	}
	isRequested := map[request]bool{}
	for _, event := range lookups {
		content := event.Lookup.Content
		if announced := announcements[content]; announced == nil || announced.endTime != 0 && announced.endTime <= event.Lookup.Scheduled {
			judged := judgeLookup(event, announced)
			judged.isFirstRequest = !isRequested[request{event.Lookup.Reader, content}]
			samples = append(samples, judged)
		}
		isRequested[request{event.Lookup.Reader, content}] = true
	}
	return samples
}

// judgeLookup takes a nil announced for absent content.
func judgeLookup(event history.Event, announced *announcement) sample {
	lookup := event.Lookup
	judged := sample{kind: kindNotFound, start: lookup.Scheduled, caller: lookup.Reader, content: lookup.Content, hopCount: lookup.HopCount, requestCount: lookup.RequestCount}
	var announcers []history.Peer
	if announced != nil {
		judged.kind, judged.provider, announcers = kindFound, announced.providers[0], announced.providers
	}
	answer := openloop.Answer[history.Peer]{Outcome: lookup.Outcome, Latency: cmp.Or(lookup.FirstProvider, event.Time) - lookup.Scheduled}
	for _, returned := range lookup.Providers {
		answer.Providers = append(answer.Providers, returned.Provider)
	}
	judged.latency, judged.isWrong = answer.Judge(announcers, announced != nil && announced.storedTime != 0 && announced.storedTime <= lookup.Scheduled)
	return judged
}
