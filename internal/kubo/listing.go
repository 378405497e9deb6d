package kubo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/contentid"
)

// listing passes multihashes to handle, and fails unless it has passed all.
type listing func(ctx context.Context, handle func(multihash []byte) error) error

// newListing returns the CIDs of a command, without those that no record can name.
func (c *rpcClient) newListing(command string, query url.Values) listing {
	return func(ctx context.Context, handle func([]byte) error) error {
		return c.streamValues(ctx, command, query, func(value rpcValue) error {
			id, err := cid.Decode(cmp.Or(value.Ref, value.Cid, value.Hash))
			if err != nil {
				return errors.New("the response has a value without a valid CID")
			}
			if isInline(id.Hash()) || contentid.ValidateMultihash(id.Hash()) != nil {
				return nil
			}
			return handle(id.Hash())
		})
	}
}

// isInline reports whether multihash has the identity code. It then contains its
// block, which Kubo does not store, or it is the id of a peer.
func isInline(multihash []byte) bool { return multihash[0] == 0 }

func (c *rpcClient) newPinListing(pinType string) listing {
	return c.newListing("pin/ls", url.Values{"type": {pinType}, "stream": {"true"}})
}

// listFiles ends at the first block that Kubo's file system links to but lacks.
func (c *rpcClient) listFiles(ctx context.Context, handle func([]byte) error) error {
	root, err := c.fetchValue(ctx, "files/stat", url.Values{"arg": {"/"}})
	if err != nil {
		return err
	}
	if err := c.newListing("refs", url.Values{"arg": {root.Hash}, "recursive": {"true"}, "unique": {"true"}})(ctx, handle); !isBlockMissing(err) {
		return err
	}
	return nil
}

// selectListings returns whether Kubo announces every block, or else listings of what
// it announces. Those may omit blocks, but never have one that the strategy withholds.
func (c *rpcClient) selectListings(ctx context.Context) (isEveryBlock bool, listings []listing, err error) {
	settings, err := c.fetchValue(ctx, "config/show", nil)
	if isEnabled := settings.Provide.Enabled; err != nil || isEnabled != nil && !*isEnabled {
		return false, nil, err
	}
	parts := strings.Split(cmp.Or(settings.Provide.Strategy, settings.Reprovider.Strategy, "all"), "+")
	// No command lists the roots of all files and directories.
	omitsChunks := slices.Contains(parts, "entities")
	for _, part := range parts {
		switch {
		case part == "all" || part == "flat":
			return true, nil, nil
		case part == "roots" || part == "pinned" && omitsChunks:
			listings = append(listings, c.newPinListing("recursive"), c.newPinListing("direct"))
		case part == "pinned":
			listings = append(listings, c.newPinListing("all"))
		case part == "mfs":
			if listings = append(listings, c.newListing("files/stat", url.Values{"arg": {"/"}})); !omitsChunks {
				listings = append(listings, c.listFiles)
			}
		case part != "unique" && part != "entities":
			return false, nil, fmt.Errorf("Provide.Strategy has the unknown part %.40q", part)
		}
	}
	return false, listings, nil
}
