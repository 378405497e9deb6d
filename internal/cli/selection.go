package cli

import (
	"fmt"
	"net/netip"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/policy"
)

// addSelectionFlags adds flags that exclude --prefix. Each value extends the result of getSelection.
func addSelectionFlags(command *cobra.Command, getSelection func() *policy.Selection) {
	addFlag := func(name, usage string, add func(selection *policy.Selection, text string) error) {
		command.Flags().Func(name, usage+"; repeat it, or separate values by commas", func(list string) error {
			selection := getSelection()
			for text := range strings.SplitSeq(list, ",") {
				if err := add(selection, strings.TrimSpace(text)); err != nil {
					return err
				}
			}
			if count := max(len(selection.Servers), len(selection.Subnets)); count > policy.MaxSelectionLength {
				return fmt.Errorf("the list has %d values, expected at most %d", count, policy.MaxSelectionLength)
			}
			return nil
		})
		command.MarkFlagsMutuallyExclusive("prefix", name)
	}
	addFlag("server", "select the server with this `PEER_ID`", func(selection *policy.Selection, text string) error {
		id, err := identity.ParsePeerID(text)
		selection.Servers = append(selection.Servers, id)
		return err
	})
	addFlag("host", "select the servers whose last address had this `IP`", func(selection *policy.Selection, text string) error {
		ip, err := netip.ParseAddr(text)
		selection.Subnets = append(selection.Subnets, netip.PrefixFrom(ip.Unmap(), ip.Unmap().BitLen()))
		return err
	})
	addFlag("subnet", "select the servers whose last address was in this `CIDR`", func(selection *policy.Selection, text string) error {
		subnet, err := netip.ParsePrefix(text)
		if err == nil && subnet.Addr().Is4In6() {
			err = fmt.Errorf("subnet %s is IPv4-mapped, expected the IPv4 form", subnet)
		}
		selection.Subnets = append(selection.Subnets, subnet.Masked())
		return err
	})
}
