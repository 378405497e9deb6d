package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/node"
)

// verifyCommand is the flags of provide verify.
type verifyCommand struct {
	sample  string
	options node.VerifyOptions
	isJSON  bool
}

func newProvideVerifyCommand() *cobra.Command {
	v := &verifyCommand{}
	command := NewAPICommand("verify", "Ask the servers whether they hold a random sample of the provided ids", cobra.NoArgs, v.run)
	command.Flags().StringVar(&v.sample, "sample", "1%", "`share` of the ids to check; at least about 100 are")
	command.Flags().IntVar(&v.options.MinHolderCount, "min-holders", 0, "report an id with fewer holders as thin (default: a majority of its replicas, and at least 3)")
	command.Flags().BoolVar(&v.isJSON, "json", false, "print one JSON object for each reported id, and one with the counts")
	return command
}

func (v *verifyCommand) run(command *cobra.Command, client *httpapi.Client, _ []string) (err error) {
	v.options.SampleRatio, err = httpapi.ParseSampleRatio(v.sample)
	if err = cmp.Or(err, v.options.Validate()); err != nil {
		return markInvalidInput(err)
	}
	ctx, cancel := watchProcess(command.Context(), client, RequestTimeout)
	defer cancel()
	// A restored catalog has withdrawn ids until it has been announced, and they count as missing.
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	output, progress := bufio.NewWriter(command.OutOrStdout()), io.Discard
	if isTerminal(command.ErrOrStderr()) {
		progress = command.ErrOrStderr()
	}
	audits, err := client.VerifyProvided(ctx, v.options, func(line httpapi.VerifyLine) error {
		if line.AuditedID != nil {
			return v.printID(output, line.AuditedID)
		}
		err := output.Flush()
		if line.Progress != nil {
			fmt.Fprintf(progress, "%s\r", formatAudit(*line.Progress))
		}
		return err
	})
	if err != nil {
		return cmp.Or(output.Flush(), fmt.Errorf("the audit is incomplete: %w", err))
	}
	if v.isJSON {
		err = json.NewEncoder(output).Encode(map[string]any{"keyspaces": audits})
	}
	for index := 0; index < len(audits) && !v.isJSON; index++ {
		fmt.Fprintln(output, formatAudit(audits[index]))
	}
	return cmp.Or(err, output.Flush(), getAuditError(audits, status.Provider.UnconfirmedCount))
}

func (v *verifyCommand) printID(output io.Writer, id *httpapi.AuditedID) error {
	if v.isJSON {
		return json.NewEncoder(output).Encode(id)
	}
	_, err := fmt.Fprintf(output, "%s %s in v%d: %d holders, %d silent\n", escapeControlCharacters(id.CID), escapeControlCharacters(string(id.State)), id.Keyspace, id.HolderCount, id.SilentCount)
	return err
}

func formatAudit(audit node.KeyspaceAudit) string {
	text := fmt.Sprintf("keyspace v%d: held %d, thin %d, missing %d, unknown %d", audit.Keyspace, audit.HeldCount, audit.ThinCount, audit.MissingCount, audit.UnknownCount)
	if !audit.IsRequired {
		text += " (best effort)"
	}
	return text
}

// getAuditError ignores the keyspaces whose writes are best effort.
func getAuditError(audits []node.KeyspaceAudit, unconfirmedCount int) error {
	failedCount, unknownCount := 0, 0
	for _, audit := range audits {
		if audit.IsRequired {
			failedCount, unknownCount = failedCount+audit.ThinCount+audit.MissingCount, unknownCount+audit.UnknownCount
		}
	}
	switch {
	case failedCount > 0 && unconfirmedCount > 0:
		return newExitError(ExitNotFound, "%d sampled records are missing or thinly held, while the peer was still announcing %d ids; repeat the command once `provide status` shows none as unconfirmed", failedCount, unconfirmedCount)
	case failedCount > 0:
		return newExitError(ExitNotFound, "%d sampled records are missing or thinly held; see `provide status`, and provide those ids again", failedCount)
	case unknownCount > 0:
		return newExitError(ExitUnavailable, "too few servers answered for %d sampled records; repeat the command", unknownCount)
	}
	return nil
}
