package httpapi

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multibase"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/contentid"
	"github.com/wayfern/wayfern/internal/identity"
)

const (
	// maxProvideCallSize admits about 16,000 CIDs. Kubo sends 100 at a time.
	maxProvideCallSize = 1 << 20
	// maxProvideCallAge bounds the delay of a call, and the skew of its signer's clock.
	maxProvideCallAge = 5 * time.Minute
	bitswapSchema     = "bitswap"
	bitswapProtocol   = "transport-bitswap"
)

// provideCall is the body of PUT /routing/v1/providers, as boxo's client sends it.
type provideCall struct {
	Providers []signedProvide
}

type signedProvide struct {
	Schema string
	// Signature is in a multibase, and signs the SHA-256 hash of Payload.
	Signature string
	Payload   json.RawMessage
}

type providePayload struct {
	Keys []string
	// Timestamp is in Unix milliseconds.
	Timestamp int64
	Addrs     []string
}

type provideCallResponse struct {
	ProvideResults []provideCallResult
}

type provideCallResult struct {
	Schema, Protocol string
	// AdvisoryTTL is the time until the first of the confirmed records expires.
	AdvisoryTTL time.Duration
}

// acceptProvideCall announces the content and addresses of an IPFS node that has
// the same key as this peer. It succeeds only if every record is stored.
func (a *api) acceptProvideCall(r *http.Request) (any, error) {
	self := a.peer.Endpoint().ID
	payload, err := readProvideCall(r, self)
	if err != nil {
		return nil, err
	}
	multihashes, err := parseKeys(payload.Keys)
	if err != nil {
		return nil, err
	}
	var addresses []multiaddr.Multiaddr
	for _, text := range payload.Addrs {
		// A newer node may have transports that this version cannot encode.
		if address, err := multiaddr.NewMultiaddr(text); err == nil {
			addresses = append(addresses, address)
		}
	}
	// A caller that disconnects must not consume the Timestamp without its addresses.
	setAddresses := func() error { return a.peer.SetProviderAddresses(context.WithoutCancel(r.Context()), addresses) }
	// The record for the peer id itself is what GET /routing/v1/peers finds.
	if !a.hasAddressRecord.Load() || len(multihashes) == 0 {
		multihashes = append(multihashes, self.Multihash())
	}
	var waitForResults func() ([]announce.Result, error)
	startProvide := func() (err error) {
		waitForResults, err = a.peer.StartProvide(r.Context(), multihashes)
		return err
	}
	if err := a.provideOrder.admit(payload.Timestamp, setAddresses, startProvide); err != nil {
		return nil, err
	}
	results, err := waitForResults()
	if err != nil {
		return nil, err
	}
	unconfirmedCount, lifetime := 0, time.Until(results[0].Expiry)
	for _, result := range results {
		if !result.IsStored {
			unconfirmedCount++
		}
		lifetime = min(lifetime, time.Until(result.Expiry))
	}
	if unconfirmedCount > 0 {
		return nil, newError(http.StatusServiceUnavailable, "%d of %d records are unconfirmed; this peer keeps retrying them", unconfirmedCount, len(results))
	}
	a.hasAddressRecord.Store(true)
	return provideCallResponse{[]provideCallResult{{bitswapSchema, bitswapProtocol, lifetime}}}, nil
}

// readProvideCall returns the payload of r if signer has signed it recently.
func readProvideCall(r *http.Request, signer identity.PeerID) (payload providePayload, err error) {
	body, err := io.ReadAll(io.LimitReader(r.Body, maxProvideCallSize+1))
	if len(body) > maxProvideCallSize {
		return payload, newError(http.StatusRequestEntityTooLarge, "the request body exceeds %d bytes", maxProvideCallSize)
	}
	var call provideCall
	if err == nil {
		err = json.Unmarshal(body, &call)
	}
	if err != nil {
		return payload, newError(http.StatusBadRequest, "invalid request body: %v", err)
	}
	if len(call.Providers) != 1 || call.Providers[0].Schema != bitswapSchema {
		return payload, newError(http.StatusUnprocessableEntity, "expected Providers with one record of Schema %q", bitswapSchema)
	}
	if !call.Providers[0].isSignedBy(signer) {
		return payload, newError(http.StatusForbidden, "the record is not signed by %s; this peer announces only under its own identity, so create it with the key of the IPFS node", signer)
	}
	if err := json.Unmarshal(call.Providers[0].Payload, &payload); err != nil {
		return payload, newError(http.StatusBadRequest, "invalid Payload: %v", err)
	}
	if age := time.Since(time.UnixMilli(payload.Timestamp)); age.Abs() > maxProvideCallAge {
		return payload, newError(http.StatusForbidden, "Timestamp is %s from the clock of this peer, expected at most %s", age.Abs().Round(time.Second), maxProvideCallAge)
	}
	return payload, nil
}

func (s *signedProvide) isSignedBy(signer identity.PeerID) bool {
	// Decoding base58 takes quadratic time, so the length is checked first. Base 2
	// is the least dense multibase.
	if len(s.Signature) > 8*len(identity.Signature{})+1 {
		return false
	}
	_, signature, err := multibase.Decode(s.Signature)
	hash := sha256.Sum256(s.Payload)
	return err == nil && len(signature) == len(identity.Signature{}) && signer.Verify(hash[:], identity.Signature(signature))
}

func parseKeys(keys []string) ([][]byte, error) {
	multihashes := make([][]byte, len(keys))
	for i, text := range keys {
		id, err := contentid.Parse(text)
		if err != nil {
			return nil, fmt.Errorf("element %d of Keys: %w", i, err)
		}
		multihashes[i] = id.Hash()
	}
	return multihashes, nil
}
