package upstream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multibase"

	"github.com/wayfern/wayfern/internal/contentid"
)

// IPNSType is the media type of a record.
const IPNSType = "application/vnd.ipfs.ipns-record"

// ErrInvalidIPNS marks a name or a record of the caller that no router would accept.
var ErrInvalidIPNS = errors.New("invalid IPNS name or record")

// newIPNSPath has name in its canonical form.
func newIPNSPath(name []byte) []string {
	return []string{"ipns", cid.NewCidV1(cid.Libp2pKey, name).Encode(multibase.MustNewEncoder(multibase.Base36))}
}

// GetIPNS returns the newest record that the owner of the name has signed. It returns
// nil without an error only if every router that serves IPNS has said that there is none.
func (r *Routers) GetIPNS(ctx context.Context, incoming http.Header, nameText string) (encoded []byte, lifetime time.Duration, err error) {
	name, err := contentid.ParsePeerID(nameText)
	if err != nil {
		return nil, 0, fmt.Errorf("%w: %w", ErrInvalidIPNS, err)
	}
	var mutex sync.Mutex
	var newest *ipnsRecord
	hasRecord := make(chan struct{})
	q := request{method: http.MethodGet, path: newIPNSPath(name), header: http.Header{"Accept": {IPNSType}}, isOptional: true}
	call, err := r.start(ctx, incoming, q, func(response *http.Response) error {
		// These are the specification's two forms of absence.
		if response.StatusCode == http.StatusNotFound || strings.HasPrefix(response.Header.Get("Content-Type"), "text/plain") {
			return nil
		}
		record, err := readIPNS(name, response)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil && !record.isExpired() && record.isNewer(newest) {
			if newest == nil {
				close(hasRecord)
			}
			newest = record
		}
		return err
	})
	if err != nil {
		return nil, 0, err
	}
	summary := call.Wait(hasRecord)
	if newest == nil {
		return nil, min(summary.Lifetime, ShortLifetime), summary.getAbsenceError()
	}
	return newest.encoded, min(newest.getLifetime(), summary.Lifetime), nil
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
	if s.Err == nil && s.servedCount == 0 {
		return ErrNotServed
	}
	return s.Err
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
	q := request{method: http.MethodPut, path: newIPNSPath(name), header: http.Header{"Content-Type": {IPNSType}}, body: encoded, isOptional: true}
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
