package httpapi

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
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
	// smallProvideCallSize admits Kubo's calls, which thus never wait for other callers.
	smallProvideCallSize = 32 << 10
	// maxUnverifiedCallCount bounds the larger bodies that are buffered before their
	// signatures can be checked. Further calls wait.
	maxUnverifiedCallCount = 64
	// queueRetryDelay is the time between attempts to enter a full announce queue.
	queueRetryDelay = 100 * time.Millisecond
	bitswapSchema   = "bitswap"
	bitswapProtocol = "transport-bitswap"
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
	// AdvisoryTTL is the time until the first record expires, or 0 if one is unconfirmed.
	AdvisoryTTL time.Duration
	// UnconfirmedCount is the records that the peer keeps retrying, and InvalidCount
	// the keys that it has skipped.
	UnconfirmedCount, InvalidCount int
}

// acceptProvideCall announces the content and addresses of an IPFS node that has
// the same key as this peer. It succeeds once the valid keys are in the catalog, and
// waits instead of refusing: after any other status than 200, Kubo drops the rest of
// its keys until its next reprovide, which is 22 hours later.
func (a *api) acceptProvideCall(w http.ResponseWriter, r *http.Request) (any, error) {
	self := a.peer.Endpoint().ID
	payload, err := a.readInTurn(w, r, self)
	if err != nil {
		return nil, err
	}
	multihashes := parseValidKeys(payload.Keys)
	result := provideCallResult{Schema: bitswapSchema, Protocol: bitswapProtocol, InvalidCount: len(payload.Keys) - len(multihashes)}
	var addresses []multiaddr.Multiaddr
	for _, text := range payload.Addrs {
		// A newer node may have transports that this version cannot encode.
		if address, err := multiaddr.NewMultiaddr(text); err == nil {
			addresses = append(addresses, address)
		}
	}
	// A caller that disconnects must not consume the Timestamp without its addresses.
	setAddresses := func() error { return a.peer.ReportProviderAddresses(context.WithoutCancel(r.Context()), addresses) }
	var waitForResults func() ([]announce.Result, error)
	recordVersion := a.peer.GetAddressWithdrawalCount() + 1
	isAddressRecordWithdrawn := false
	startProvide := func(multihashes [][]byte) (err error) {
		isAddressRecordWithdrawn = a.provideOrder.isOverridden(payload.Timestamp, self.Multihash())
		if isAddressRecordWithdrawn && len(multihashes) == 0 {
			return newError(http.StatusForbidden, "Timestamp is %d, no later than that of a call before the withdrawal of the address record; sign the call again", payload.Timestamp)
		}
		// The record for the peer id itself is what GET /routing/v1/peers finds.
		if !isAddressRecordWithdrawn && (a.addressRecordVersion.Load() != recordVersion || len(multihashes) == 0) {
			multihashes = append(multihashes, self.Multihash())
		}
		waitForResults, err = a.peer.StartProvide(r.Context(), multihashes)
		return err
	}
	var results []announce.Result
	for {
		if err = a.provideOrder.admit(payload.Timestamp, multihashes, setAddresses, startProvide); err == nil {
			results, err = waitForResults()
		}
		if !errors.Is(err, announce.ErrQueueFull) || r.Context().Err() != nil {
			break
		}
		time.Sleep(queueRetryDelay)
	}
	if err != nil {
		return nil, err
	}
	result.AdvisoryTTL = time.Until(results[0].Expiry)
	for _, announced := range results {
		if result.AdvisoryTTL = max(min(result.AdvisoryTTL, time.Until(announced.Expiry)), 0); !announced.IsStored {
			result.UnconfirmedCount++
			result.AdvisoryTTL = 0
		}
	}
	if result.UnconfirmedCount == 0 && !isAddressRecordWithdrawn {
		a.addressRecordVersion.Store(recordVersion)
	}
	return provideCallResponse{[]provideCallResult{result}}, nil
}

// readInTurn is readProvideCall. It reads beyond smallProvideCallSize only once fewer
// than maxUnverifiedCallCount calls do so, and that wait is no part of readTimeout.
func (a *api) readInTurn(w http.ResponseWriter, r *http.Request, signer identity.PeerID) (_ providePayload, err error) {
	prefix, err := io.ReadAll(io.LimitReader(r.Body, smallProvideCallSize))
	if err != nil {
		return providePayload{}, newError(http.StatusBadRequest, "invalid request body: %v", err)
	}
	if len(prefix) == smallProvideCallSize {
		select {
		case a.unverifiedCalls <- struct{}{}:
			defer func() { <-a.unverifiedCalls }()
		case <-r.Context().Done():
			return providePayload{}, r.Context().Err()
		}
		// This fails only if the connection is closed, and then so does the read.
		controller := http.NewResponseController(w)
		_ = controller.SetReadDeadline(time.Now().Add(readTimeout))
		// After the body, an expired deadline would cancel the request's context.
		defer func() {
			if err == nil {
				_ = controller.SetReadDeadline(time.Time{})
			}
		}()
	}
	return readProvideCall(io.MultiReader(bytes.NewReader(prefix), r.Body), signer)
}

// readProvideCall returns the payload in reader if signer has signed it recently.
func readProvideCall(reader io.Reader, signer identity.PeerID) (payload providePayload, err error) {
	body, err := io.ReadAll(io.LimitReader(reader, maxProvideCallSize+1))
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
		return payload, newError(http.StatusForbidden, "the record is from %s and not signed by %s; this peer announces only under its own identity, so create it with `wayfern init --identity` and the IPFS node's config file",
			call.Providers[0].describeSender(), signer)
	}
	if err := json.Unmarshal(call.Providers[0].Payload, &payload); err != nil {
		return payload, newError(http.StatusBadRequest, "invalid Payload: %v", err)
	}
	if age := time.Since(time.UnixMilli(payload.Timestamp)); age.Abs() > maxProvideCallAge {
		return payload, newError(http.StatusForbidden, "Timestamp is %s from the clock of this peer, expected at most %s", age.Abs().Round(time.Second), maxProvideCallAge)
	}
	return payload, nil
}

// describeSender returns the peer id that the payload claims.
func (s *signedProvide) describeSender() string {
	var claimed struct{ ID string }
	if json.Unmarshal(s.Payload, &claimed) == nil {
		if key, err := parsePeerKey(claimed.ID); err == nil {
			return key.B58String()
		}
	}
	return "an unknown node"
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

// parseValidKeys skips what no record can name, such as the CID of an empty inline file.
func parseValidKeys(keys []string) (multihashes [][]byte) {
	for _, text := range keys {
		if id, err := contentid.Parse(text); err == nil {
			multihashes = append(multihashes, id.Hash())
		}
	}
	return multihashes
}
