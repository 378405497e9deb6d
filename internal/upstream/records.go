package upstream

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/contentid"
)

const (
	// maxRecordCount and maxListSize bound what one router adds to a reply.
	maxRecordCount = 100
	maxListSize    = 4 << 20
	// PartialHeader is "true" on a gateway's list that may lack records.
	PartialHeader = "Wayfern-Partial"
	ndjsonType    = "application/x-ndjson"
)

var (
	errTruncated = errors.New("its list is partial, or longer than the gateway reads")
	// errMalformed has no detail, since that could quote the request.
	errMalformed = errors.New("its list is malformed or cut off")
)

// Record is a router's claim about a peer. Nothing in it is verified.
type Record struct {
	// PeerID is a multihash.
	PeerID    []byte
	Addresses [][]byte
	Protocols []string
	// Fields has all JSON fields, such as the metadata of a protocol.
	Fields map[string]json.RawMessage
}

// FindRecords requests /routing/v1/kind/key with the filters of incoming, where kind is "providers"
// or "peers". onRecord runs concurrently, until the end of Wait, which the caller must call.
func (r *Routers) FindRecords(ctx context.Context, incoming *http.Request, kind, key string, onRecord func(Record)) (*Call, error) {
	q := request{method: http.MethodGet, path: []string{kind, key}, query: url.Values{}, header: http.Header{"Accept": {ndjsonType + ", application/json"}}, isOptional: kind == "peers"}
	for name, values := range incoming.URL.Query() {
		if name == "filter-addrs" || name == "filter-protocols" {
			q.query[name] = values
		}
	}
	return r.start(ctx, incoming.Header, q, func(response *http.Response) error {
		if response.StatusCode == http.StatusNotFound { // earlier versions of the specification use it for an empty list
			return nil
		}
		mediaType, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type"))
		err := readRecords(mediaType, response.Body, onRecord)
		if err == nil && (response.Header.Get(PartialHeader) != "" || response.Trailer.Get(PartialHeader) != "") {
			return errTruncated
		}
		return err
	})
}

// readRecords passes on the valid records of a list, also if others are not.
func readRecords(mediaType string, body io.Reader, onRecord func(Record)) (err error) {
	limited := &io.LimitedReader{R: body, N: maxListSize}
	decoder, count := json.NewDecoder(limited), 0
	addRecord := func(encoded json.RawMessage) (isFull bool) {
		if count++; count > maxRecordCount {
			err = cmp.Or(err, errTruncated)
			return true
		}
		record, isKnown, recordErr := decodeRecord(encoded)
		if err = cmp.Or(err, recordErr); isKnown && recordErr == nil {
			onRecord(record)
		}
		return false
	}
	var decodeErr error
	switch mediaType {
	case ndjsonType:
		for isFull := false; !isFull && decodeErr == nil; {
			var encoded json.RawMessage
			if decodeErr = decoder.Decode(&encoded); decodeErr == nil {
				isFull = addRecord(encoded)
			} else if errors.Is(decodeErr, io.EOF) && limited.N > 0 {
				return err
			}
		}
	case "application/json":
		var records []json.RawMessage
		records, decodeErr = decodeList(decoder)
		for _, encoded := range records {
			if addRecord(encoded) {
				break
			}
		}
	default:
		return fmt.Errorf("it answered with the content type %.40q, expected JSON", mediaType)
	}
	switch {
	case decodeErr == nil:
		return err
	case errors.Is(decodeErr, context.DeadlineExceeded):
		return context.DeadlineExceeded
	case limited.N == 0:
		return errTruncated
	}
	return errMalformed
}

// decodeList fails for an object without a list, such as an error message.
func decodeList(decoder *json.Decoder) (records []json.RawMessage, err error) {
	var list struct{ Providers, Peers json.RawMessage }
	if err := decoder.Decode(&list); err != nil {
		return nil, err
	}
	if list.Providers == nil {
		list.Providers = list.Peers
	}
	return records, json.Unmarshal(list.Providers, &records)
}

// decodeRecord omits the addresses that it cannot parse. isKnown is false for a schema that clients would skip.
func decodeRecord(encoded json.RawMessage) (record Record, isKnown bool, err error) {
	var schema struct{ Schema string }
	if json.Unmarshal(encoded, &schema) != nil || schema.Schema == "" {
		return record, false, errMalformed
	}
	if schema.Schema != "peer" && schema.Schema != "bitswap" {
		return record, false, nil
	}
	var fields struct {
		ID, Protocol     string
		Addrs, Protocols []string
	}
	err = errors.Join(json.Unmarshal(encoded, &fields), json.Unmarshal(encoded, &record.Fields))
	id, idErr := contentid.ParsePeerID(fields.ID)
	if err != nil || idErr != nil {
		return record, true, errMalformed
	}
	if record.PeerID, record.Protocols = id, fields.Protocols; schema.Schema == "bitswap" {
		record.Protocols = []string{cmp.Or(fields.Protocol, "transport-bitswap")}
	}
	for _, text := range fields.Addrs {
		if address, err := multiaddr.NewMultiaddr(text); err == nil && len(address) > 0 {
			record.Addresses = append(record.Addresses, address.Bytes())
		}
	}
	return record, true, nil
}
