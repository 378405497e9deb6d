package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/node"
)

// maxSpellingCount is the leading CIDs whose version and codec the output repeats.
const maxSpellingCount = 1 << 16

// provideSummary is the output of the provide command.
type provideSummary struct {
	Stored      int                   `json:"stored"`
	Unconfirmed int                   `json:"unconfirmed"`
	Invalid     int                   `json:"invalid"`
	Holders     []httpapi.HolderRange `json:"holders"`
	// Unsaved is the ids that were read, but that the peer had not accepted when the request failed.
	Unsaved int `json:"unsaved,omitempty"`
	// Withdrawn is set with --replace.
	Withdrawn *int `json:"withdrawn,omitempty"`
	// UnconfirmedCIDs has at most announce.MaxSampleCount.
	UnconfirmedCIDs []string `json:"unconfirmed_cids"`
}

func (s *provideSummary) format() string {
	var text strings.Builder
	fmt.Fprintf(&text, "stored %d, unconfirmed %d, invalid %d\n", s.Stored, s.Unconfirmed, s.Invalid)
	if s.Unsaved > 0 {
		fmt.Fprintf(&text, "unsaved %d; repeat the command\n", s.Unsaved)
	}
	if s.Withdrawn != nil {
		fmt.Fprintf(&text, "withdrawn %d\n", *s.Withdrawn)
	}
	for _, r := range s.Holders {
		fmt.Fprintf(&text, "keyspace v%d: %d", r.Keyspace, r.Min)
		if r.Max > r.Min {
			fmt.Fprintf(&text, " to %d", r.Max)
		}
		text.WriteString(" holders\n")
	}
	return text.String()
}

// provideCommand is the flags of the provide command.
type provideCommand struct {
	input                                           cidInput
	group                                           groupFlag
	timeout                                         time.Duration
	isJSON, hasProgress, isReplacement, isConfirmed bool
}

func newProvideCommand(program Program) *cobra.Command {
	p := &provideCommand{timeout: announce.DefaultTimeout}
	command := NewAPICommand("provide (CID... | --from-file FILE)", "Announce that the peer provides content ids", p.input.validateArguments, p.run)
	p.input.addFlag(command)
	AddTimeoutFlag(command, &p.timeout, "how long to try to confirm each batch of records")
	AddJSONFlag(command, &p.isJSON)
	command.Flags().BoolVar(&p.hasProgress, "progress", false, "show a progress bar on standard error (default: for a list, if that is a terminal)")
	command.Flags().BoolVar(&p.isReplacement, "replace", false, "then withdraw every other id that no group has, unless a list is empty or has an error")
	command.Flags().Var(&p.group, "group", "add the ids to a group, such as that of a pin; --replace then applies to this group alone")
	command.Flags().BoolVarP(&p.isConfirmed, "yes", "y", false, fmt.Sprintf("let --replace withdraw more than %d%% of the ids, or more than %d, for a list from a pipe", node.MaxUnlistedPercent, node.MaxUnlistedCount))
	command.AddCommand(newProvideStatusCommand(), newProvideListCommand(), newProvideVerifyCommand(), newProvideGroupsCommand(), newProvideBackupCommand(), newProvideRestoreCommand(program))
	return command
}

// observedWriter notes whether anything was written.
type observedWriter struct {
	io.Writer
	hasData bool
}

func (w *observedWriter) Write(data []byte) (int, error) {
	w.hasData = w.hasData || len(data) > 0
	return w.Writer.Write(data)
}

func newProvideListCommand() *cobra.Command {
	var group groupFlag
	command := NewAPICommand("list", "Print the ids that the peer provides, one per line", cobra.NoArgs,
		func(command *cobra.Command, client *httpapi.Client, _ []string) error {
			ctx, cancel := watchProcess(command.Context(), client, RequestTimeout)
			defer cancel()
			output := &observedWriter{Writer: command.OutOrStdout()}
			if err := group.scopeClient(client).ListProvided(ctx, output); err != nil || group == "" || output.hasData {
				return err
			}
			return newExitError(ExitNotFound, "there is no group %q; `provide groups` lists the groups", string(group))
		})
	command.Flags().Var(&group, "group", "print only the ids of this group")
	return command
}

func (p *provideCommand) run(command *cobra.Command, client *httpapi.Client, arguments []string) error {
	if !command.Flags().Changed("progress") {
		p.hasProgress = len(p.input.paths) > 0 && isTerminal(command.ErrOrStderr())
	}
	summary, sendErr := p.send(command, p.group.scopeClient(client), arguments)
	if sendErr != nil && summary.Stored == 0 && getExitCode(sendErr) != ExitUnavailable {
		return sendErr
	}
	var err, unconfirmedErr error
	if p.isJSON {
		err = PrintJSON(command, summary)
	} else {
		_, err = fmt.Fprint(command.OutOrStdout(), summary.format())
	}
	if summary.Unconfirmed > 0 && sendErr == nil {
		unconfirmedErr = explainUnconfirmed(command.Context(), client, summary.Unconfirmed)
	}
	return cmp.Or(sendErr, err, p.input.getInvalidError(), unconfirmedErr)
}

// explainUnconfirmed adds the peer's latest cause, if the peer answers.
func explainUnconfirmed(ctx context.Context, client *httpapi.Client, unconfirmedCount int) error {
	ctx, cancel := context.WithTimeout(ctx, ResponseMargin)
	defer cancel()
	cause := ""
	if status, err := client.GetStatus(ctx); err == nil && status.Provider.WriteError != "" {
		cause = ". " + escapeControlCharacters(status.Provider.WriteError)
	}
	return newExitError(ExitUnavailable, "too few servers confirmed %d of the records; the peer keeps retrying them%s", unconfirmedCount, cause)
}

// selectCall returns the method of client that takes the list. The input's files must be open.
func (p *provideCommand) selectCall(client *httpapi.Client) func(context.Context, io.Reader, time.Duration, func(httpapi.ProvideProgress)) (httpapi.ProvideProgress, error) {
	switch {
	case !p.isReplacement:
		return client.ProvideList
	case p.input.hasPipe && !p.isConfirmed:
		return client.ReplaceProvidedFromPipe
	}
	return client.ReplaceProvided
}

// send streams the valid CIDs to the peer, in one request that begins with the first.
func (p *provideCommand) send(command *cobra.Command, client *httpapi.Client, arguments []string) (provideSummary, error) {
	ctx, cancel := watchProcess(command.Context(), client, p.timeout+ResponseMargin)
	defer cancel()
	bar := progressBar{output: io.Discard}
	if p.hasProgress {
		bar.output = command.ErrOrStderr()
	}
	var last httpapi.ProvideProgress
	var requestErr error
	var request sync.WaitGroup
	reader, writer := io.Pipe()
	// The HTTP client does not return while it is reading the body.
	defer context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })()
	spellings := map[string]cid.Cid{}
	inputErr := p.input.forEachBatch(ctx, command, arguments, func(ids []cid.Cid) error {
		if len(spellings) == 0 {
			request.Go(func() {
				defer cancel()
				last, requestErr = p.selectCall(client)(ctx, reader, p.timeout, bar.draw)
			})
		}
		for _, id := range ids {
			if _, exists := spellings[string(id.Hash())]; !exists && len(spellings) < maxSpellingCount {
				spellings[string(id.Hash())] = id
			}
		}
		_, err := io.WriteString(writer, strings.Join(formatCIDs(ids), "\n")+"\n")
		return err
	})
	var incompleteErr error
	if p.isReplacement && (inputErr != nil || p.input.invalidCount > 0 || p.input.hasEmptySource) {
		incompleteErr = newExitError(ExitUsage, "nothing was withdrawn, because a list is empty or has errors")
	}
	if incompleteErr != nil && len(spellings) > 0 { // an invalid line lets the peer announce the others, and withdraw nothing
		_, _ = io.WriteString(writer, "incomplete\n") // fails only if the request has
	}
	_ = writer.Close() // always nil
	request.Wait()
	if incompleteErr != nil && (last.Error == httpapi.InvalidLinesMessage || len(spellings) == 0) {
		requestErr, inputErr = nil, errors.Join(inputErr, incompleteErr)
	}
	if last.Unlisted > 0 {
		requestErr, inputErr = nil, newExitError(ExitUsage, "%s; write the list to a file and check that command's exit code, or pass --yes",
			escapeControlCharacters(strings.TrimSuffix(last.Error, httpapi.ShortListAdvice)))
	}
	if bar.finish(); last.Warning != "" {
		command.PrintErrln("warning:", escapeControlCharacters(last.Warning))
	}

	summary := provideSummary{Stored: last.Stored, Unconfirmed: last.Unconfirmed, Invalid: p.input.invalidCount, UnconfirmedCIDs: []string{}}
	if summary.Holders = append([]httpapi.HolderRange{}, last.Holders...); requestErr != nil {
		summary.Unconfirmed, summary.Unsaved = last.Accepted-last.Stored, max(p.input.distinctCount-last.Accepted, 0)
	}
	if p.isReplacement {
		summary.Withdrawn = &last.Withdrawn
	}
	for _, text := range last.UnconfirmedCIDs {
		if id, err := cid.Decode(text); err == nil {
			summary.UnconfirmedCIDs = append(summary.UnconfirmedCIDs, cmp.Or(spellings[string(id.Hash())], id).String())
		}
	}
	return summary, cmp.Or(requestErr, inputErr)
}
