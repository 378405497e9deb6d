package cli

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/contentid"
	"github.com/wayfern/wayfern/internal/httpapi"
)

// batchDelay is how long a partial batch waits for more input from a slow pipe.
const batchDelay = 500 * time.Millisecond

// cidInput is the CIDs that a command takes as arguments or from a list.
type cidInput struct {
	path         string
	invalidCount int
}

// parsedCID is a CID or the reason why an argument or line is not one.
type parsedCID struct {
	id  cid.Cid
	err error
}

func (in *cidInput) addFlag(command *cobra.Command) {
	command.Flags().StringVar(&in.path, "from-file", "", "read one CID per line from `file`, or from standard input if it is -")
}

func (in *cidInput) validateArguments(_ *cobra.Command, arguments []string) error {
	if (in.path == "") == (len(arguments) == 0) {
		return errors.New("expected either CID arguments or --from-file")
	}
	return nil
}

// getInvalidError returns an error if any argument or line was invalid.
func (in *cidInput) getInvalidError() error {
	if in.invalidCount == 0 {
		return nil
	}
	return newExitError(ExitUsage, "invalid CIDs skipped: %d", in.invalidCount)
}

// forEachBatch passes each distinct content id to send once, in batches that fit
// one request. It reports and counts the invalid ones.
func (in *cidInput) forEachBatch(command *cobra.Command, arguments []string, send func(cids []string) error) error {
	source, sourceName := parseArguments(arguments), "arguments"
	if in.path == "-" {
		source, sourceName = contentid.ReadList(command.InOrStdin()), "standard input"
	} else if in.path != "" {
		file, err := os.Open(in.path)
		if err != nil {
			return markInvalidInput(err)
		}
		defer file.Close()
		source, sourceName = contentid.ReadList(file), in.path
	}
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	items, seen := readAhead(ctx, source), map[string]bool{}
	for {
		received, err := receiveBatch(ctx, items)
		if len(received) == 0 {
			if err == nil && len(seen)+in.invalidCount == 0 {
				command.PrintErrf("warning: %s has no CIDs\n", sourceName)
			}
			return err
		}
		var batch []string
		for _, item := range received {
			switch {
			case errors.Is(item.err, contentid.ErrInvalid):
				in.invalidCount++
				command.PrintErrf("%s: %v\n", sourceName, item.err)
			case item.err != nil:
				return newExitError(ExitUsage, "%s: %w", sourceName, item.err)
			case !seen[string(item.id.Hash())]:
				seen[string(item.id.Hash())] = true
				batch = append(batch, item.id.String())
			}
		}
		if err := send(batch); err != nil {
			return err
		}
	}
}

// receiveBatch returns up to httpapi.MaxCIDCount items, and none at the end.
func receiveBatch(ctx context.Context, items <-chan parsedCID) (batch []parsedCID, err error) {
	var flush <-chan time.Time
	for len(batch) < httpapi.MaxCIDCount {
		select {
		case item, isOpen := <-items:
			if !isOpen {
				return batch, ctx.Err()
			}
			if batch = append(batch, item); len(batch) == 1 {
				flush = time.After(batchDelay)
			}
		case <-flush:
			return batch, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return batch, nil
}

func parseArguments(arguments []string) iter.Seq2[cid.Cid, error] {
	return func(yield func(cid.Cid, error) bool) {
		for index, argument := range arguments {
			id, err := contentid.Parse(argument)
			if err != nil {
				err = fmt.Errorf("number %d: %w", index+1, err)
			}
			if !yield(id, err) {
				return
			}
		}
	}
}

// readAhead parses the next batch while the current one is sent.
func readAhead(ctx context.Context, source iter.Seq2[cid.Cid, error]) <-chan parsedCID {
	items := make(chan parsedCID, httpapi.MaxCIDCount)
	go func() {
		defer close(items)
		for id, err := range source {
			select {
			case items <- parsedCID{id, err}:
			case <-ctx.Done():
				return
			}
		}
	}()
	return items
}
