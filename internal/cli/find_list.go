package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/httpapi"
)

// redrawInterval is the time between two flushes of a stream's output, and two states of its progress bar.
const redrawInterval = 100 * time.Millisecond

// listFinder is the find command for a list.
type listFinder struct {
	input               cidInput
	timeout             time.Duration
	isJSON, hasProgress bool
	sentCount           atomic.Int64

	// mutex guards the following fields.
	mutex  sync.Mutex
	output *bufio.Writer
	counts httpapi.FindCounts
	// partialCount is the found ids whose list of providers may be partial.
	partialCount int
	// reason is that of the last id without a definite outcome.
	reason string
}

func (f *listFinder) run(command *cobra.Command, client *httpapi.Client) error {
	ctx, cancel := watchProcess(command.Context(), client, f.timeout+ResponseMargin)
	defer cancel()
	bar := progressBar{output: io.Discard}
	if f.hasProgress || !command.Flags().Changed("progress") && isTerminal(command.ErrOrStderr()) && !isTerminal(command.OutOrStdout()) {
		bar.output = command.ErrOrStderr()
	}
	f.output = bufio.NewWriterSize(command.OutOrStdout(), 64<<10)
	reader, writer := io.Pipe()
	// The HTTP client does not return while it is reading the body.
	defer context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })()
	var requestErr error
	var workers sync.WaitGroup
	startRequest := sync.OnceFunc(func() {
		workers.Go(func() {
			defer cancel()
			requestErr = client.FindList(ctx, reader, f.timeout, f.printResponse)
		})
		workers.Go(func() {
			for ; ctx.Err() == nil; waitFor(ctx, redrawInterval) {
				_ = f.flush(&bar) // the next write fails too
			}
		})
	})
	inputErr := f.input.forEachBatch(ctx, command, nil, func(ids []cid.Cid) error {
		startRequest()
		f.sentCount.Add(int64(len(ids)))
		_, err := io.WriteString(writer, strings.Join(formatCIDs(ids), "\n")+"\n")
		return err
	})
	_ = writer.Close() // always nil
	workers.Wait()
	outputErr := f.flush(&bar)
	if bar.finish(); f.sentCount.Load() > 0 || inputErr == nil {
		command.PrintErrf("found %d, not found %d, unavailable %d, invalid %d\n", f.counts.Found, f.counts.NotFound, f.counts.Unavailable+f.counts.VersionRefused, f.input.invalidCount)
	}
	if f.partialCount > 0 {
		command.PrintErrf("warning: the providers of %d of the CIDs may be partial: the lookup ended at its limit, or before a quorum of servers had answered\n", f.partialCount)
	}
	if requestErr != nil {
		requestErr = fmt.Errorf("the output is incomplete: %w", requestErr)
	}
	return cmp.Or(outputErr, requestErr, inputErr, f.input.getInvalidError(), f.getOutcomeError())
}

func waitFor(ctx context.Context, delay time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(delay):
	}
}

func (f *listFinder) printResponse(response *httpapi.FindResponse) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.counts.AddOutcome(response.Outcome); response.IsPartial {
		f.partialCount++
	}
	if f.reason = cmp.Or(response.Reason, f.reason); f.isJSON {
		return json.NewEncoder(f.output).Encode(response)
	}
	_, _ = f.output.WriteString(escapeControlCharacters(response.CID + " " + string(response.Outcome))) // the last write has the error
	for _, provider := range response.Providers {
		_, _ = f.output.WriteString(" " + provider.ID.String())
	}
	if response.IsPartial {
		_, _ = f.output.WriteString(" partial")
	}
	return f.output.WriteByte('\n')
}

func (f *listFinder) flush(bar *progressBar) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	endedCount, sentCount := f.counts.Found+f.counts.NotFound+f.counts.Unavailable+f.counts.VersionRefused, int(f.sentCount.Load())
	bar.drawCounts(endedCount, sentCount, fmt.Sprintf("read %d, looked up %d", sentCount, endedCount))
	return f.output.Flush()
}

// getOutcomeError returns the error of the outcome that says least.
func (f *listFinder) getOutcomeError() error {
	switch {
	case f.counts.VersionRefused > 0:
		return newExitError(ExitVersionRefused, "version refused: %s", escapeControlCharacters(f.reason))
	case f.counts.Unavailable > 0:
		return newExitError(ExitUnavailable, "unavailable for %d of the CIDs: %s", f.counts.Unavailable, escapeControlCharacters(f.reason))
	case f.counts.NotFound > 0:
		return newExitError(ExitNotFound, "not found: the network has no record for %d of the CIDs", f.counts.NotFound)
	}
	return nil
}
