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
	Withdrawn int `json:"withdrawn"`
	// Kept is set with --group.
	Kept        *int `json:"kept,omitempty"`
	NotProvided int  `json:"not_provided"`
	Invalid     int  `json:"invalid"`
}

func newUnprovideCommand() *cobra.Command {
	var input cidInput
	var isJSON, isAtExpiry bool
	var group groupFlag
	isWholeGroup := func(arguments []string) bool { return group != "" && len(arguments)+len(input.paths) == 0 }
	validateArguments := func(command *cobra.Command, arguments []string) error {
		if isWholeGroup(arguments) {
			return nil
		}
		return input.validateArguments(command, arguments)
	}
	command := NewAPICommand("unprovide (CID... | --from-file FILE | --group NAME)", "Withdraw records, so that lookups stop returning them", validateArguments,
		func(command *cobra.Command, client *httpapi.Client, arguments []string) error {
			var summary unprovideSummary
			ctx, cancel := watchProcess(command.Context(), client, RequestTimeout)
			defer cancel()
			if client = group.scopeClient(client); isWholeGroup(arguments) {
				withdrawal, err := client.WithdrawGroup(ctx, isAtExpiry)
				if err != nil {
					return err
				}
				return printGroupWithdrawal(command, withdrawal, isJSON)
			}
			withdraw := client.Withdraw
			if isAtExpiry {
				withdraw = client.WithdrawAtExpiry
			}
			keptCount := 0
			err := input.forEachBatch(ctx, command, arguments, func(ids []cid.Cid) error {
				if group != "" {
					withdrawal, err := withdrawFromGroup(ctx, client, ids, input.isRepeat, isAtExpiry)
					summary.Withdrawn, keptCount = summary.Withdrawn+withdrawal.Withdrawn, keptCount+withdrawal.Kept
					return err
				}
				withdrawnCount, err := withdraw(ctx, formatCIDs(ids))
				summary.Withdrawn += withdrawnCount
				return err
			})
			if err != nil {
				return err
			}
			summary.NotProvided = max(input.distinctCount-summary.Withdrawn-keptCount, 0)
			label := "not provided"
			if group != "" {
				summary.Kept, label = &keptCount, fmt.Sprintf("kept %d, not provided", keptCount)
			}
			if summary.Invalid = input.invalidCount; isJSON {
				err = PrintJSON(command, summary)
			} else {
				_, err = fmt.Fprintf(command.OutOrStdout(), "withdrawn %d, %s %d, invalid %d\n", summary.Withdrawn, label, summary.NotProvided, summary.Invalid)
			}
			return cmp.Or(err, input.getInvalidError())
		})
	input.addFlag(command)
	command.Flags().BoolVar(&isAtExpiry, "at-expiry", false, "only stop renewing the records, which stay findable until they expire")
	command.Flags().Var(&group, "group", "take the ids, or without any all its ids, out of this group, and withdraw those that no other group has")
	AddJSONFlag(command, &isJSON)
	return command
}
