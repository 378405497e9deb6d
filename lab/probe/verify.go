package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/wayfern/wayfern/lab/history"
)

// lookupsPerReader is the number of concurrent lookups of each reader of verifyRecords.
const lookupsPerReader = 4

type storedRecord struct {
	provider history.Peer
	content  history.Content
}

func listStoredRecords(events []history.Event) (records []storedRecord) {
	for _, event := range events {
		if end := event.AnnounceEnd; end != nil {
			for _, result := range end.Results {
				for _, content := range result.Contents {
					if result.Outcome == history.Stored {
						records = append(records, storedRecord{end.Provider, content})
					}
				}
			}
		}
	}
	return records
}

// verifyRecords looks up, once, each record that the histories at paths report
// STORED. It fails unless every lookup returns the record's provider.
func (s *session) verifyRecords(ctx context.Context, paths, readerNames []string, output io.Writer) error {
	readers, err := s.findPeers(readerNames)
	if err != nil {
		return err
	}
	events, err := history.MergeFiles(paths...)
	if err != nil {
		return err
	}
	if runName := events[0].Header.Scenario; runName != s.getRunName() {
		return fmt.Errorf("the histories are of run %q, but --origin names %q", runName, s.getRunName())
	}
	records := listStoredRecords(events)
	if len(records) == 0 || len(readers) == 0 {
		return fmt.Errorf("%d STORED records and %d --readers, expected at least one of each", len(records), len(readers))
	}
	lookups := make([]*history.Lookup, len(records))
	workerCount := len(readers) * lookupsPerReader
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for i := worker; i < len(records); i += workerCount {
				lookups[i] = s.findContent(ctx, readers[worker%len(readers)], records[i].content, s.getTime())
			}
		})
	}
	workers.Wait()
	missingCount := 0
	for i, lookup := range lookups {
		if !slices.ContainsFunc(lookup.Providers, func(found history.ProviderRecord) bool { return found.Provider == records[i].provider }) {
			missingCount++
			fmt.Fprintf(output, "%s (content %d of provider %d): %s at %s\n",
				s.computeCID(lookup.Content), lookup.Content, records[i].provider, lookup.Outcome, s.peers[lookup.Reader].Name)
		}
	}
	fmt.Fprintf(output, "found %d of %d STORED records\n", len(records)-missingCount, len(records))
	if missingCount > 0 {
		return fmt.Errorf("%d STORED records were not found", missingCount)
	}
	return nil
}
