package cli

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"iter"
	"os"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/contentid"
	"github.com/wayfern/wayfern/internal/httpapi"
)

const (
	// batchDelay is how long a partial batch waits for more input from a slow pipe.
	batchDelay = 200 * time.Millisecond
	// maxRememberedCount bounds the memory for recognizing duplicates.
	maxRememberedCount = 1 << 21
)

// cidInput is the CIDs that a command takes as arguments or from a list.
type cidInput struct {
	paths        []string
	invalidCount int
	// distinctCount counts a duplicate again if its first occurrence came after
	// maxRememberedCount others.
	distinctCount int
	// hasEmptySource means that a list had no line but comments. It is set when forEachBatch succeeds.
	hasEmptySource bool
	// hasPipe means that a list is not a regular file. It is set before the first batch.
	hasPipe bool
	// isRepeat says for each id of the current batch whether distinctCount has it already.
	isRepeat []bool
}

// parsedCID is a CID or the reason why an argument or line is not one.
type parsedCID struct {
	id  cid.Cid
	err error
}

func (in *cidInput) addFlag(command *cobra.Command) {
	command.Flags().StringArrayVar(&in.paths, "from-file", nil, "read one CID per line, or the blocks of a CAR file, from `file`, or from standard input if it is - (repeatable)")
}

func (in *cidInput) validateArguments(_ *cobra.Command, arguments []string) error {
	if (len(in.paths) == 0) == (len(arguments) == 0) {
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

// forEachBatch passes the content ids to send, in batches that fit one
// request. It reports and counts the invalid ones. It returns a read error after it has sent the earlier ids.
func (in *cidInput) forEachBatch(ctx context.Context, command *cobra.Command, arguments []string, send func(ids []cid.Cid) error) error {
	var sources []cidSource
	if len(arguments) > 0 {
		sources = append(sources, cidSource{name: "arguments", ids: parseArguments(arguments)})
	}
	// Every file is opened first, so that a wrong path changes nothing.
	for _, path := range in.paths {
		if path == "-" {
			sources = append(sources, cidSource{name: "standard input", ids: contentid.ReadList(command.InOrStdin())})
			in.hasPipe = in.hasPipe || isPipe(command.InOrStdin())
			continue
		}
		file, err := os.Open(path)
		if err != nil {
			return markInvalidInput(err)
		}
		defer file.Close()
		in.hasPipe = in.hasPipe || isPipe(file)
		sources = append(sources, cidSource{name: path, ids: contentid.ReadList(file)})
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	items, seen, seed := readAhead(ctx, concatenateSources(sources)), map[uint64]struct{}{}, maphash.MakeSeed()
	for isOpen := true; isOpen; {
		var received []parsedCID
		var batch []cid.Cid
		var readErr error
		in.isRepeat = in.isRepeat[:0]
		received, isOpen = contentid.ReceiveBatch(ctx, items, httpapi.MaxCIDCount, batchDelay)
		for index := 0; index < len(received) && readErr == nil; index++ {
			switch item := received[index]; {
			case errors.Is(item.err, contentid.ErrInvalid):
				in.invalidCount++
				command.PrintErrln(item.err)
			case item.err != nil:
				readErr = newExitError(ExitUsage, "%w", item.err)
			default:
				batch = append(batch, item.id)
				hash := maphash.Bytes(seed, item.id.Hash())
				_, isSeen := seen[hash]
				if in.isRepeat = append(in.isRepeat, isSeen); !isSeen {
					if in.distinctCount++; len(seen) < maxRememberedCount {
						seen[hash] = struct{}{}
					}
				}
			}
		}
		if len(batch) > 0 {
			if err := send(batch); err != nil {
				return err
			}
		}
		if readErr != nil {
			return readErr
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	for _, source := range sources {
		if !source.hasItems {
			in.hasEmptySource = true
			command.PrintErrf("warning: %s has no CIDs\n", source.name)
		}
	}
	return nil
}

// isPipe reports whether input may end early without an error, when the command that writes it fails.
func isPipe(input io.Reader) bool {
	file, isFile := input.(*os.File)
	if !isFile {
		return true
	}
	info, err := file.Stat()
	return err != nil || !info.Mode().IsRegular()
}

// cidSource is the arguments or one list.
type cidSource struct {
	name string
	ids  iter.Seq2[cid.Cid, error]
	// hasItems is set by concatenateSources.
	hasItems bool
}

// concatenateSources puts the name of its source before each error.
func concatenateSources(sources []cidSource) iter.Seq2[cid.Cid, error] {
	return func(yield func(cid.Cid, error) bool) {
		for index, source := range sources {
			for id, err := range source.ids {
				if sources[index].hasItems = true; err != nil {
					err = fmt.Errorf("%s: %w", source.name, err)
				}
				if !yield(id, err) {
					return
				}
			}
		}
	}
}

func formatCIDs(ids []cid.Cid) []string {
	texts := make([]string, len(ids))
	for i, id := range ids {
		texts[i] = id.String()
	}
	return texts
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
