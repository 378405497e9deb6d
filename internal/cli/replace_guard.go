package cli

import (
	"context"
	"hash/maphash"
	"io"
	"os"
	"slices"

	"github.com/wayfern/wayfern/internal/contentid"
	"github.com/wayfern/wayfern/internal/httpapi"
)

// A withdrawal is large if it exceeds either of these.
const (
	maxUnconfirmedPercent = 5
	maxUnconfirmedCount   = 1000
)

// isPipe reports whether input may end early without an error, when the command that writes it fails.
func isPipe(input io.Reader) bool {
	file, isFile := input.(*os.File)
	if !isFile {
		return true
	}
	info, err := file.Stat()
	return err != nil || !info.Mode().IsRegular()
}

// replacementList has 8 bytes for each id of a list.
type replacementList struct {
	seed   maphash.Seed
	hashes []uint64
}

func (l *replacementList) addID(multihash []byte) {
	l.hashes = append(l.hashes, maphash.Bytes(l.seed, multihash))
}

// checkWithdrawalSize returns an error if replacing the catalog with the list would be a large withdrawal.
func (l *replacementList) checkWithdrawalSize(ctx context.Context, client *httpapi.Client) error {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	l.addID(status.PeerID.Multihash()) // a replacement keeps the address record
	slices.Sort(l.hashes)
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(client.ListProvided(ctx, writer)) }()
	providedCount, unlistedCount := 0, 0
	for id, err := range contentid.ReadList(reader) {
		if err != nil {
			return err
		}
		providedCount++
		if _, isListed := slices.BinarySearch(l.hashes, maphash.Bytes(l.seed, id.Hash())); !isListed {
			unlistedCount++
		}
	}
	if unlistedCount > maxUnconfirmedCount || 100*unlistedCount > maxUnconfirmedPercent*providedCount {
		return newExitError(ExitUsage, "nothing was withdrawn, because the list lacks %d of the %d provided ids, and a pipe also ends early when its command fails; "+
			"write the list to a file and check that command's exit code, or pass --yes", unlistedCount, providedCount)
	}
	return nil
}
