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

	"github.com/ipfs/boxo/ipns"
)

const (
	// IPNSType is the media type of a record.
	IPNSType = "application/vnd.ipfs.ipns-record"
	// MaxIPNSSize bounds a record.
	MaxIPNSSize = ipns.MaxRecordSize
)

// ErrInvalidIPNS marks a name or a record of the caller that no router would accept.
var ErrInvalidIPNS = errors.New("invalid IPNS name or record")

// validateIPNS returns the time for which encoded may be cached.
func validateIPNS(name ipns.Name, encoded []byte) (lifetime time.Duration, err error) {
	record, err := ipns.UnmarshalRecord(encoded)
	if err == nil {
		err = ipns.ValidateWithName(record, name)
	}
	if err != nil {
		return 0, err
	}
	expiry, err := record.Validity()
	ttl, ttlErr := record.TTL()
	if ttlErr != nil {
		ttl = ShortLifetime
	}
	return max(min(ttl, time.Until(expiry)), 0), err
}

// GetIPNS returns the newest record that the owner of the name has signed. It returns
// nil without an error only if every router that serves IPNS has said that there is none.
func (r *Routers) GetIPNS(ctx context.Context, incoming http.Header, nameText string) (encoded []byte, lifetime time.Duration, err error) {
	name, err := ipns.NameFromString(nameText)
	if err != nil {
		return nil, 0, fmt.Errorf("%w: %w", ErrInvalidIPNS, err)
	}
	var mutex sync.Mutex
	var records [][]byte
	hasRecord := make(chan struct{})
	q := request{method: http.MethodGet, path: []string{"ipns", name.String()}, header: http.Header{"Accept": {IPNSType}}, isOptional: true}
	call, err := r.start(ctx, incoming, q, func(response *http.Response) error {
		record, err := readIPNS(name, response)
		mutex.Lock()
		defer mutex.Unlock()
		if record != nil {
			if records = append(records, record); len(records) == 1 {
				close(hasRecord)
			}
		}
		return err
	})
	if err != nil {
		return nil, 0, err
	}
	summary := call.Wait(hasRecord)
	if len(records) == 0 {
		return nil, min(summary.Lifetime, ShortLifetime), summary.getAbsenceError()
	}
	index, err := ipns.Validator{}.Select(string(name.RoutingKey()), records)
	if err != nil {
		return nil, 0, err
	}
	lifetime, err = validateIPNS(name, records[index])
	return records[index], min(lifetime, summary.Lifetime), err
}

// readIPNS returns nil if the router has no unexpired record.
func readIPNS(name ipns.Name, response *http.Response) ([]byte, error) {
	switch mediaType := response.Header.Get("Content-Type"); {
	case response.StatusCode == http.StatusNotFound || strings.HasPrefix(mediaType, "text/plain"): // the specification's two forms
		return nil, nil
	case !strings.HasPrefix(mediaType, IPNSType):
		return nil, fmt.Errorf("it answered with the content type %.40q, expected %s", mediaType, IPNSType)
	}
	encoded, err := io.ReadAll(io.LimitReader(response.Body, int64(MaxIPNSSize)+1))
	if err != nil {
		return nil, err
	}
	switch _, err := validateIPNS(name, encoded); {
	case errors.Is(err, ipns.ErrExpiredRecord):
		return nil, nil
	case err != nil:
		return nil, errors.New("its IPNS record is invalid")
	}
	return encoded, nil
}

func (s Summary) getAbsenceError() error {
	if s.Err == nil && s.servedCount == 0 {
		return ErrNotServed
	}
	return s.Err
}

// PutIPNS sends a valid record to every router, and succeeds if one has accepted it.
func (r *Routers) PutIPNS(ctx context.Context, incoming http.Header, nameText string, encoded []byte) error {
	name, err := ipns.NameFromString(nameText)
	if err == nil {
		_, err = validateIPNS(name, encoded)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidIPNS, err)
	}
	q := request{method: http.MethodPut, path: []string{"ipns", name.String()}, header: http.Header{"Content-Type": {IPNSType}}, body: encoded, isOptional: true}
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
