package driver

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/lookup"
)

// findExitCodes is the documented exit code of each outcome.
var findExitCodes = map[lookup.Outcome]int{lookup.Found: 0, lookup.NotFound: 3, lookup.Unavailable: 4, lookup.VersionRefused: 5}

// ComputeCID returns the CIDv1 of content as one raw block.
func ComputeCID(content []byte) string {
	digest := sha256.Sum256(content)
	return cid.NewCidV1(cid.Raw, append([]byte{multihash.SHA2_256, sha256.Size}, digest[:]...)).String()
}

// Provide runs "provide" with provider's binary. Every CID must be stored.
func (b Binaries) Provide(ctx context.Context, provider devnet.Peer, cids ...string) (Result, error) {
	result, err := b.RunChecked(ctx, provider.Version, append([]string{"provide", "--json", "--api", provider.API}, cids...)...)
	if err != nil {
		return result, err
	}
	return result, result.CheckProvideCounts(ProvideCounts{Stored: len(cids)})
}

// ProvideCounts is the output of "provide --json".
type ProvideCounts struct{ Stored, Unconfirmed, Invalid int }

// CheckProvideCounts returns an error unless the output of "provide --json" is expected.
func (r Result) CheckProvideCounts(expected ProvideCounts) error {
	var actual ProvideCounts
	if err := decodeOutput(r, &actual); err != nil {
		return err
	}
	if actual != expected {
		return fmt.Errorf("expected the counts %+v: %v", expected, r)
	}
	return nil
}

// Lookup is a "find" command that ran to its end.
type Lookup struct {
	httpapi.FindResponse
	Reader devnet.Peer
	Result Result
}

// Find runs "find" with reader's binary. It checks only that the outcome, the
// exit code and the presence of providers agree.
func (b Binaries) Find(ctx context.Context, reader devnet.Peer, cid string, timeout time.Duration) (Lookup, error) {
	result, err := b.Run(ctx, reader.Version, "find", "--json", "--api", reader.API, "--timeout", timeout.String(), cid)
	answer := Lookup{Reader: reader, Result: result}
	if err == nil {
		err = decodeOutput(result, &answer.FindResponse)
	}
	if err != nil {
		return answer, err
	}
	exitCode, isKnown := findExitCodes[answer.Outcome]
	if !isKnown || exitCode != result.ExitCode || (answer.Outcome == lookup.Found) != (len(answer.Providers) > 0) {
		return answer, fmt.Errorf("outcome, exit code and providers disagree: %v", result)
	}
	return answer, nil
}

// Check returns an error unless the lookup had outcome and returned exactly
// providers, each with its own address.
func (l Lookup) Check(outcome lookup.Outcome, providers ...devnet.Peer) error {
	if l.Outcome != outcome || len(l.Providers) != len(providers) {
		return fmt.Errorf("%s (version %d) expected outcome %s with providers %v: %v",
			l.Reader.Name, l.Reader.Version, outcome, devnet.Peers(providers).Names(), l.Result)
	}
	for _, expected := range providers {
		address := fmt.Sprintf("/ip4/%s/udp/%d/", expected.Address.Addr(), expected.Address.Port())
		if !slices.ContainsFunc(l.Providers, func(actual httpapi.Provider) bool {
			return actual.ID == expected.PeerID && len(actual.Addresses) == 1 && strings.HasPrefix(actual.Addresses[0]+"/", address)
		}) {
			return fmt.Errorf("%s expected provider %s (%s) at %s: %v", l.Reader.Name, expected.Name, expected.PeerID, address, l.Result)
		}
	}
	return nil
}
