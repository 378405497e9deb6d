package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/admission"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/policy"
)

func newCertificateCommand() *cobra.Command {
	command := &cobra.Command{Use: "certificate", Short: "Issue, install or revoke the certificates that admit servers"}
	command.AddCommand(newIssueCommand(), newInstallCommand(), newRevokeCommand())
	return command
}

func newIssueCommand() *cobra.Command {
	var keyPath, networkPath string
	var terms admission.Terms
	command := &cobra.Command{
		Use:   "issue PEER_ID... --owner NAME --operator-key FILE",
		Short: "Print a certificate for each server; this needs no running process",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if keyPath == "" {
				return markInvalidInput(errors.New("--operator-key is required"))
			}
			ids, idsErr := parseAll("argument", arguments, identity.ParsePeerID)
			network, networkErr := config.LoadNetwork(networkPath)
			if err := errors.Join(idsErr, admission.CheckOwner(terms.Owner), networkErr); err != nil {
				return markInvalidInput(err)
			}
			key, err := loadSecret(command, keyPath, config.LoadKey)
			if err != nil {
				return err
			}
			if !slices.Contains(network.Operators, key.ID()) {
				return markInvalidInput(fmt.Errorf(`the key has peer id %s, which is not among the operators in %s; "network show" prints the present file`, key.ID(), networkPath))
			}
			terms.IssueTime = time.Now().UnixMilli()
			var output []byte
			for _, terms.Server = range ids {
				text, _ := admission.Issue(network.ID, key, terms).MarshalText() // never fails
				output = append(append(output, text...), '\n')
			}
			_, err = command.OutOrStdout().Write(output)
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&terms.Owner, "owner", "", "`name` of the party that controls the servers (required)")
	flags.BoolVar(&terms.IsUnlimited, "unlimited", false, "exempt the servers from max_servers_per_owner, as for the operators' own")
	flags.StringVar(&keyPath, "operator-key", "", "private key `file` of an operator in the network file (required)")
	flags.StringVar(&networkPath, "network", config.NetworkFileName, "network `file`")
	return command
}

func newInstallCommand() *cobra.Command {
	var flags *directoryFlags
	command := &cobra.Command{
		Use:   "install [FILE] --data-dir D",
		Short: "Copy a server's certificate from FILE or standard input; a running server uses it within two renewals",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			input := command.InOrStdin()
			if len(arguments) == 1 && arguments[0] != "-" {
				file, err := os.Open(arguments[0])
				if err != nil {
					return markInvalidInput(err)
				}
				defer file.Close()
				input = file
			}
			return installCertificate(command, flags.getSources(), input)
		},
	}
	flags = addDataDirectoryFlag(command).addSourceFlags(command)
	return command
}

func installCertificate(command *cobra.Command, sources config.Sources, input io.Reader) error {
	directory := sources.Directory
	key, keyErr := config.LoadKey(sources.GetKeyPath())
	network, networkErr := config.LoadNetwork(sources.GetNetworkPath())
	if err := errors.Join(keyErr, networkErr); err != nil {
		return markInvalidInput(err)
	}
	certificate, err := admission.ReadCertificate(input, network.ID, key.ID())
	if err != nil {
		return markInvalidInput(err)
	}
	if installed, _ := config.LoadCertificate(directory, network.ID, key.ID()); installed != nil && installed.IssueTime > certificate.IssueTime {
		return markInvalidInput(fmt.Errorf("%s is newer; remove it first to use the older certificate", filepath.Join(directory, config.CertificateFileName)))
	}
	if !slices.Contains(network.Operators, certificate.Operator) { // the coordinators' files decide
		command.PrintErrf("warning: the certificate is signed by %s, which is not an operator in this server's network file\n", certificate.Operator)
	}
	if err := config.SaveCertificate(directory, certificate); err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "installed the certificate of server %s, with owner %s\n", key.ID(), certificate.Owner)
	return err
}

func newRevokeCommand() *cobra.Command {
	var revocation admission.Revocation
	var isConfirmed bool
	command := newSigningCommand("revoke [PEER_ID...] [--owner NAME]", "Expel servers until they present a later certificate", cobra.MaximumNArgs(admission.MaxRevokedCount),
		func(command *cobra.Command, o *operator, arguments []string) (err error) {
			revocation.Servers, err = parseAll("argument", arguments, identity.ParsePeerID)
			if command.Flags().Changed("owner") {
				err = errors.Join(err, admission.CheckOwner(revocation.Owner))
			} else if len(arguments) == 0 {
				err = errors.New("expected the peer ids of servers, or --owner")
			}
			if err != nil {
				return markInvalidInput(err)
			}
			if !isConfirmed {
				if err := confirmLosses(command, o.client, newRevocationPreview(&revocation)); err != nil {
					return err
				}
			}
			revocation.Time = time.Now().UnixMilli()
			return o.executeAndReport(command, policy.Command{Kind: policy.CommandRevoke, Revocation: &revocation})
		})
	command.Flags().StringVar(&revocation.Owner, "owner", "", "revoke every certificate that was issued to this `name`")
	command.Flags().BoolVarP(&isConfirmed, "yes", "y", false, "do not show which servers are expelled, and do not ask")
	return command
}

func newRevocationPreview(revocation *admission.Revocation) LossPreview {
	return func(ctx context.Context, output io.Writer, client *httpapi.Client) (losses []string, err error) {
		list, err := client.ListServers(ctx, httpapi.ServerFilter{})
		if err != nil {
			return nil, err
		}
		servers := slices.DeleteFunc(list.Servers, func(server httpapi.Server) bool {
			return !slices.Contains(revocation.Servers, server.ID) && (revocation.Owner == "" || server.Owner != revocation.Owner)
		})
		fmt.Fprintf(output, "This expels %d known servers. Their removal counts as a loss, so 3 in one region can become suspects.\n", len(servers))
		writeServerPreview(output, servers)
		for _, server := range servers {
			losses = append(losses, "the server "+server.ID.String())
		}
		return losses, nil
	}
}
