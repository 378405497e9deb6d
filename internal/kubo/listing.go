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
	"github.com/multiformats/go-multibase"
	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern/internal/contentid"
)

// listing passes multihashes to handle, and fails unless it has passed all.
type listing func(ctx context.Context, handle func(multihash []byte) error) error

// newListing returns the CIDs of a command.
func (c *rpcClient) newListing(command string, query url.Values) listing {
	return func(ctx context.Context, handle func([]byte) error) error {
		return c.streamCIDs(ctx, command, query, adaptHandler(handle))
	}
}

func (c *rpcClient) streamCIDs(ctx context.Context, command string, query url.Values, handle func(cid.Cid) error) error {
	return c.streamValues(ctx, command, query, func(value rpcValue) error {
		id, err := cid.Decode(cmp.Or(value.Ref, value.Cid, value.Hash))
		if err != nil {
			return errors.New("the response has a value without a valid CID")
		}
		return handle(id)
	})
}

// adaptHandler skips the CIDs that no record can name.
func adaptHandler(handle func(multihash []byte) error) func(cid.Cid) error {
	return func(id cid.Cid) error {
		if contentid.ValidateMultihash(id.Hash()) != nil || isInline(id.Hash()) {
			return nil
		}
		return handle(id.Hash())
	}
}

// isInline reports whether multihash has the identity code. It then contains its
// block, which Kubo does not store, or it is the id of a peer.
func isInline(multihash []byte) bool { return multihash[0] == 0 }

func newPinQuery(pinType string) url.Values { return url.Values{"type": {pinType}, "stream": {"true"}} }

// listPinned falls back on a call for each pin if one of them has a block that Kubo cannot read.
func (c *rpcClient) listPinned(ctx context.Context, handle func([]byte) error) error {
	err := c.newListing("pin/ls", newPinQuery("all"))(ctx, handle)
	// pin/ls reports that block only in a trailer, which nginx drops.
	if mayBeCut := isReported(err) || err == nil && c.isProxied && c.verifyPins(ctx) != nil; !mayBeCut {
		return err
	}
	return runListings(ctx, handle, c.newListing("pin/ls", newPinQuery("direct")), c.newDAGListing("pin/ls", newPinQuery("recursive")))
}

// verifyPins fails if a pin is broken. Otherwise Kubo is silent until the end, so it also fails at a proxy's timeout.
func (c *rpcClient) verifyPins(ctx context.Context) error {
	return c.streamValues(ctx, "pin/verify", url.Values{"quiet": {"true"}}, func(rpcValue) error { return errors.New("a pin is broken") })
}

// listTopics passes the keys under which Kubo announces its pubsub topics, including
// those of IPNS over pubsub. They and its peer id are the only ones that are not blocks.
func (c *rpcClient) listTopics(ctx context.Context, handle func([]byte) error) error {
	topics, err := c.fetchValue(ctx, "pubsub/ls", nil)
	if hasMessage(err, "not enabled") || hasMessage(err, "online mode") {
		return nil
	}
	for _, text := range topics.Strings {
		_, topic, decodeErr := multibase.Decode(text)
		if decodeErr != nil {
			return errors.New("pubsub/ls: the response has a topic that is in no multibase")
		}
		key, _ := multihash.Sum(append([]byte("floodsub:"), topic...), multihash.SHA2_256, -1) // the function is built in
		if err := handle(key); err != nil {
			return err
		}
	}
	return err
}

// runListings continues after an error that Kubo has reported, and returns the first unless a later one is of another kind.
func runListings(ctx context.Context, handle func([]byte) error, listings ...listing) (firstErr error) {
	for _, list := range listings {
		err := list(ctx, handle)
		if err != nil && !isReported(err) {
			return err
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

// selectListings returns whether Kubo announces every block, or else listings of what
// it announces. Those may omit blocks, but never have one that the strategy withholds.
func (c *rpcClient) selectListings(settings rpcValue) (isEveryBlock bool, listings []listing, err error) {
	if isEnabled := cmp.Or(settings.Provide.Enabled, settings.Provider.Enabled); isEnabled != nil && !*isEnabled {
		return false, nil, nil
	}
	parts := strings.Split(cmp.Or(settings.Provide.Strategy, settings.Reprovider.Strategy, "all"), "+")
	// No command lists the roots of all files and directories.
	omitsChunks := slices.Contains(parts, "entities")
	for _, part := range parts {
		switch {
		case part == "all" || part == "flat":
			return true, nil, nil
		case part == "roots" || part == "pinned" && omitsChunks:
			listings = append(listings, c.newListing("pin/ls", newPinQuery("recursive")), c.newListing("pin/ls", newPinQuery("direct")))
		case part == "pinned":
			listings = append(listings, c.listPinned)
		case part == "mfs" && omitsChunks:
			listings = append(listings, c.newListing("files/stat", url.Values{"arg": {"/"}}))
		case part == "mfs":
			listings = append(listings, c.newDAGListing("files/stat", url.Values{"arg": {"/"}}))
		case part != "unique" && part != "entities":
			return false, nil, fmt.Errorf("Provide.Strategy has the unknown part %.40q", part)
		}
	}
	return false, listings, nil
}
