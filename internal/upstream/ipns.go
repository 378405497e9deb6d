package upstream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/wayfern/wayfern/internal/contentid"
)

// IPNSType is the media type of a record.
const IPNSType = "application/vnd.ipfs.ipns-record"

// ErrInvalidIPNS marks a name or a record of the caller that no router would accept.
var ErrInvalidIPNS = errors.New("invalid IPNS name or record")

// IPNSResult is the newest record that the routers have, and that the owner of the name has signed.
type IPNSResult struct {
	// Record is nil if every router that serves IPNS has said that there is none.
	Record []byte
	// Lifetime is how long the result may be cached, and Expiry the end of the record's validity.
	Lifetime time.Duration
	Expiry   time.Time
	// IsPartial means that a router has failed, which may have a newer record.
	IsPartial bool
}

// GetIPNS waits for every router, since the slowest may have the newest record.
func (r *Routers) GetIPNS(ctx context.Context, incoming http.Header, nameText string) (IPNSResult, error) {
	name, err := contentid.ParsePeerID(nameText)
	if err != nil {
		return IPNSResult{}, fmt.Errorf("%w: %w", ErrInvalidIPNS, err)
	}
	var mutex sync.Mutex
	var newest *ipnsRecord
	call, err := r.start(ctx, incoming, newGetRequest(ipnsKind, name), func(response *http.Response) error {
		// These are the specification's two forms of absence.
		if response.StatusCode == http.StatusNotFound || strings.HasPrefix(response.Header.Get("Content-Type"), "text/plain") {
			return nil
		}
		record, err := readIPNS(name, response)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil && !record.isExpired() && record.isNewer(newest) {
			newest = record
		}
		return cmp.Or(err, checkCompleteness(response))
	})
	if err != nil {
		return IPNSResult{}, err
	}
	summary := call.Wait(nil)
	if newest == nil || newest.isExpired() {
		return IPNSResult{Lifetime: min(summary.Lifetime, ShortLifetime)}, summary.getAbsenceError()
	}
	return IPNSResult{Record: newest.encoded, Lifetime: min(newest.getLifetime(), summary.Lifetime), Expiry: newest.expiry, IsPartial: summary.Err != nil}, nil
}

func readIPNS(name []byte, response *http.Response) (*ipnsRecord, error) {
	if mediaType := response.Header.Get("Content-Type"); !strings.HasPrefix(mediaType, IPNSType) {
		return nil, fmt.Errorf("it answered with the content type %.40q, expected %s", mediaType, IPNSType)
	}
	encoded, err := io.ReadAll(io.LimitReader(response.Body, MaxIPNSSize+1))
	if err != nil {
		return nil, err
	}
	record, err := verifyIPNS(name, encoded)
	if err != nil {
		return nil, fmt.Errorf("its IPNS record is invalid: %w", err)
	}
	return record, nil
}

func (s Summary) getAbsenceError() error {
	switch {
	case s.Err != nil || s.servedCount > 0:
		return s.Err
	case s.hasLoop && s.isForwarded: // after ErrNotServed, the previous gateway would let caches keep its answer
		return ErrLoop
	}
	return ErrNotServed
}

// PutIPNS sends a valid record to every router, and succeeds if one has accepted it.
func (r *Routers) PutIPNS(ctx context.Context, incoming http.Header, nameText string, encoded []byte) error {
	var record *ipnsRecord
	name, err := contentid.ParsePeerID(nameText)
	if err == nil {
		record, err = verifyIPNS(name, encoded)
	}
	if err == nil && record.isExpired() {
		err = errors.New("it has expired")
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidIPNS, err)
	}
	q := newGetRequest(ipnsKind, name)
	q.method, q.body = http.MethodPut, encoded
	q.header.Del("Accept")
	q.header.Set("Content-Type", IPNSType)
	call, err := r.start(ctx, incoming, q, func(response *http.Response) error {
		if response.StatusCode == http.StatusNotFound {
			return ErrNotServed
		}
		return nil
	})
	if err != nil {
		return err
	}
	// A slow router is awaited, since it may be the one that publishes in the DHT.
	if summary := call.Wait(nil); summary.servedCount == 0 {
		return summary.getAbsenceError()
	}
	return nil
}
