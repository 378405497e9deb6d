package cli

import (
	"cmp"
	"fmt"

	"github.com/ipfs/go-cid"
	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/httpapi"
)

// unprovideSummary is the output of the unprovide command.
type unprovideSummary struct {
	Withdrawn   int `json:"withdrawn"`
	NotProvided int `json:"not_provided"`
	Invalid     int `json:"invalid"`
}

func newUnprovideCommand() *cobra.Command {
	var input cidInput
	var isJSON bool
	command := NewAPICommand("unprovide (CID... | --from-file FILE)", "Stop renewing records, which then lapse at their expiry", input.validateArguments,
		func(command *cobra.Command, client *httpapi.Client, arguments []string) error {
			var summary unprovideSummary
			ctx, cancel := watchProcess(command.Context(), client, RequestTimeout)
			defer cancel()
			err := input.forEachBatch(ctx, command, arguments, func(ids []cid.Cid) error {
				withdrawnCount, err := client.Withdraw(ctx, formatCIDs(ids))
				summary.Withdrawn += withdrawnCount
				return err
			})
			if err != nil {
				return err
			}
			summary.NotProvided = max(input.distinctCount-summary.Withdrawn, 0)
			if summary.Invalid = input.invalidCount; isJSON {
				err = PrintJSON(command, summary)
			} else {
				_, err = fmt.Fprintf(command.OutOrStdout(), "withdrawn %d, not provided %d, invalid %d\n", summary.Withdrawn, summary.NotProvided, summary.Invalid)
			}
			return cmp.Or(err, input.getInvalidError())
		})
	input.addFlag(command)
	AddJSONFlag(command, &isJSON)
	return command
}
