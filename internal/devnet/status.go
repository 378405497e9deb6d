package devnet

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// Status is the output of "devnet status --json".
type Status struct {
	Phase string `json:"phase"`
	// OperatorKey is the file of the key that signs operator commands.
	OperatorKey string `json:"operator_key"`
	Peers       Peers  `json:"peers"`
}

// Peer describes a server, client or coordinator.
type Peer struct {
	Name    string           `json:"name"`
	Role    config.Role      `json:"role"`
	Version keyspace.Version `json:"version"`
	PeerID  identity.PeerID  `json:"peer_id"`
	// PID is 0 for a stopped peer.
	PID int `json:"pid"`
	// API is the base URL of the local HTTP API.
	API           string `json:"api"`
	DataDirectory string `json:"data_dir"`
	// Address is the UDP address of the protocol.
	Address netip.AddrPort `json:"address"`
	LogFile string         `json:"log_file"`
}

// NewClient returns a client for the API of a peer from a Status.
func (p Peer) NewClient() *httpapi.Client { return newAPIClient(p.API) }

// Peers is a list of peers in the order of their creation.
type Peers []Peer

// Filter returns the peers for which isIncluded is true.
func (peers Peers) Filter(isIncluded func(Peer) bool) Peers {
	return slices.DeleteFunc(slices.Clone(peers), func(peer Peer) bool { return !isIncluded(peer) })
}

// WithRole returns the peers that have role.
func (peers Peers) WithRole(role config.Role) Peers {
	return peers.Filter(func(peer Peer) bool { return peer.Role == role })
}

// WithVersion returns the peers whose software has version.
func (peers Peers) WithVersion(version keyspace.Version) Peers {
	return peers.Filter(func(peer Peer) bool { return peer.Version == version })
}

// Running returns the peers that have a process.
func (peers Peers) Running() Peers {
	return peers.Filter(func(peer Peer) bool { return peer.PID != 0 })
}

// Names returns the name of each peer.
func (peers Peers) Names() []string {
	names := make([]string, len(peers))
	for index, peer := range peers {
		names[index] = peer.Name
	}
	return names
}

// GetStatus describes the network. It takes no lock, so it does not wait for
// other commands.
func (d *Devnet) GetStatus(ctx context.Context) (Status, error) {
	current, err := d.loadState()
	if err != nil {
		return Status{}, err
	}
	status := Status{OperatorKey: d.GetOperatorKeyPath()}
	for _, peer := range current.Peers {
		status.Peers = append(status.Peers, Peer{
			Name:          peer.Name,
			Role:          peer.Role,
			Version:       peer.Version,
			PeerID:        peer.ID,
			PID:           d.getPIDFile(peer).getPID(),
			API:           peer.getAPIURL(),
			DataDirectory: d.getDataDirectory(peer),
			Address:       peer.getAddress(),
			LogFile:       d.getLogPath(peer),
		})
	}
	status.Phase = d.resolvePhase(ctx, current)
	return status, nil
}

// formatSummary returns the phase and a line for each role.
func (s Status) formatSummary() string {
	var summary strings.Builder
	fmt.Fprintf(&summary, "phase: %s\n", s.Phase)
	for _, role := range []config.Role{config.RoleCoordinator, config.RoleServer, config.RoleClient} {
		peers := s.Peers.WithRole(role)
		fmt.Fprintf(&summary, "%ss: %d of %d running, %d upgraded", role, len(peers.Running()), len(peers), len(peers.WithVersion(NewVersion)))
		if running := peers.Running(); len(running) > 0 {
			fmt.Fprintf(&summary, "; API of %s: %s", running[0].Name, running[0].API)
		}
		summary.WriteString("\n")
	}
	return summary.String()
}

func (s Status) writeTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s\nNAME\tVERSION\tPID\tAPI\tPEER ID\n", s.formatSummary())
	for _, peer := range s.Peers {
		pid := "stopped"
		if peer.PID != 0 {
			pid = strconv.Itoa(peer.PID)
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", peer.Name, peer.Version, pid, peer.API, peer.PeerID)
	}
	return table.Flush()
}
