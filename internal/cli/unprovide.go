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
	var isJSON, isAtExpiry bool
	command := NewAPICommand("unprovide (CID... | --from-file FILE)", "Withdraw records, so that lookups stop returning them", input.validateArguments,
		func(command *cobra.Command, client *httpapi.Client, arguments []string) error {
			var summary unprovideSummary
			ctx, cancel := watchProcess(command.Context(), client, RequestTimeout)
			defer cancel()
			withdraw := client.Withdraw
			if isAtExpiry {
				withdraw = client.WithdrawAtExpiry
			}
			err := input.forEachBatch(ctx, command, arguments, func(ids []cid.Cid) error {
				withdrawnCount, err := withdraw(ctx, formatCIDs(ids))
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
	command.Flags().BoolVar(&isAtExpiry, "at-expiry", false, "only stop renewing the records, which stay findable until they expire")
	AddJSONFlag(command, &isJSON)
	return command
}
