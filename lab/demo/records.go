package demo

import (
	"context"
	"embed"
	"fmt"
	"strings"
	"time"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/driver"
)

// findTimeout is generous, so that a slow machine does not fail the demo.
const findTimeout = 30 * time.Second

// content is a file, and its provider if it was announced.
type content struct {
	name      string
	cid       string
	providers devnet.Peers
}

func describePeer(peer devnet.Peer) string {
	if peer.Version == devnet.OldVersion {
		return "old " + peer.Name
	}
	return "new " + peer.Name
}

// sources are the files that the demo announces, so that it runs in any directory.
//
//go:embed *.go
var sources embed.FS

// provideFile announces the file at path in sources.
func (d *demo) provideFile(ctx context.Context, provider devnet.Peer, path string) error {
	data, err := sources.ReadFile(path)
	if err != nil {
		return err
	}
	file := content{name: path, cid: driver.ComputeCID(data), providers: devnet.Peers{provider}}
	result, err := d.network.Binaries.Provide(ctx, provider, file.cid)
	if err != nil {
		return err
	}
	d.files = append(d.files, file)
	d.display.printLine("%s announces %-14s STORED %7s  %s", describePeer(provider), path, formatDuration(result.Duration), file.cid)
	return nil
}

// checkLookup finds file and checks the outcome and the providers.
func (d *demo) checkLookup(ctx context.Context, reader devnet.Peer, file content, expected lookup.Outcome) (driver.Lookup, error) {
	answer, err := d.network.Binaries.Find(ctx, reader, file.cid, findTimeout)
	if err != nil {
		return answer, err
	}
	d.lookupCount++
	if expected == lookup.Found {
		return answer, answer.Check(expected, file.providers...)
	}
	return answer, answer.Check(expected)
}

// showLookups runs and prints checkLookup for each pair of a file and a reader.
func (d *demo) showLookups(ctx context.Context, files []content, expected lookup.Outcome, readers ...devnet.Peer) error {
	for _, file := range files {
		for _, reader := range readers {
			answer, err := d.checkLookup(ctx, reader, file, expected)
			if err != nil {
				return err
			}
			detail := answer.Reason
			if expected == lookup.Found {
				detail = describePeer(file.providers[0]) + " at " + answer.Providers[0].Addresses[0]
			}
			d.display.printLine("%s", strings.TrimSpace(fmt.Sprintf("%s looks up %-14s %s %7s  %s", describePeer(reader), file.name,
				strings.ToUpper(string(answer.Outcome)), formatDuration(answer.Result.Duration), detail)))
		}
	}
	return nil
}

// findHolders returns the servers whose stores have any entry.
func findHolders(ctx context.Context, servers devnet.Peers) (holders devnet.Peers, err error) {
	for _, server := range servers {
		status, err := server.NewClient().GetStatus(ctx)
		if err != nil {
			return nil, err
		}
		for _, keyspace := range status.Keyspaces {
			if keyspace.EntryCount > 0 {
				holders = append(holders, server)
				break
			}
		}
	}
	return holders, nil
}
