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
	"strings"

	"github.com/ipfs/go-cid"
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

// FindRecords requests the list of id with the filters of incoming. kind is ProvidersKind or PeersKind.
// onRecord returns whether it uses a record. It runs concurrently, until the end of Wait, which the caller must call.
func (r *Routers) FindRecords(ctx context.Context, incoming *http.Request, kind string, id cid.Cid, onRecord func(Record) bool) (*Call, error) {
	q := newGetRequest(kind, id.Hash())
	q.keyText = id.String()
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
		if err := readRecords(mediaType, response.Body, onRecord); err != nil {
			return err
		}
		return checkCompleteness(response)
	})
}

// checkCompleteness fails for a gateway's response with PartialHeader. Its body must have been read.
func checkCompleteness(response *http.Response) error {
	if response.Header.Get(PartialHeader) != "" || response.Trailer.Get(PartialHeader) != "" {
		return errTruncated
	}
	return nil
}

// readRecords passes on the valid records of a list, also if others are not, or if it is cut off.
// Only distinct records that onRecord uses count towards maxRecordCount.
func readRecords(mediaType string, body io.Reader, onRecord func(Record) bool) (err error) {
	decode := decodeStream
	if mediaType == "application/json" {
		decode = decodeList
	} else if mediaType != ndjsonType {
		return fmt.Errorf("it answered with the content type %.40q, expected JSON", mediaType)
	}
	limited, used := &io.LimitedReader{R: body, N: maxListSize}, map[string]bool{}
	decodeErr := decode(json.NewDecoder(limited), func(encoded json.RawMessage) error {
		record, isKnown, recordErr := decodeRecord(encoded)
		err = cmp.Or(err, recordErr)
		switch key := fmt.Sprintf("%q %q %q", record.PeerID, record.Addresses, record.Protocols); {
		case !isKnown || recordErr != nil || used[key]:
		case len(used) == maxRecordCount:
			return errTruncated
		case onRecord(record):
			used[key] = true
		}
		return nil
	})
	switch {
	case errors.Is(decodeErr, context.DeadlineExceeded):
		return context.DeadlineExceeded
	case limited.N == 0 || errors.Is(decodeErr, errTruncated):
		return cmp.Or(err, errTruncated)
	case decodeErr != nil:
		return errMalformed
	}
	return err
}

// decodeStream passes each value to handle, until the input ends.
func decodeStream(decoder *json.Decoder, handle func(json.RawMessage) error) error {
	for {
		var encoded json.RawMessage
		if err := decoder.Decode(&encoded); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := handle(encoded); err != nil {
			return err
		}
	}
}

// decodeList passes each element of an object's list to handle. It fails for an object without a list, such as an error message.
func decodeList(decoder *json.Decoder, handle func(json.RawMessage) error) error {
	if token, err := decoder.Token(); token != json.Delim('{') {
		return cmp.Or(err, errMalformed)
	}
	missingErr := errMalformed
	for decoder.More() {
		token, err := decoder.Token()
		if name, _ := token.(string); strings.EqualFold(name, ProvidersKind) || strings.EqualFold(name, PeersKind) {
			missingErr, err = nil, decodeArray(decoder, handle)
		} else if err == nil {
			err = decoder.Decode(new(json.RawMessage))
		}
		if err != nil {
			return err
		}
	}
	_, err := decoder.Token()
	return cmp.Or(err, missingErr)
}

// decodeArray takes null for an empty array.
func decodeArray(decoder *json.Decoder, handle func(json.RawMessage) error) error {
	if token, err := decoder.Token(); token == nil {
		return err
	} else if token != json.Delim('[') {
		return errMalformed
	}
	for decoder.More() {
		var encoded json.RawMessage
		if err := decoder.Decode(&encoded); err != nil {
			return err
		}
		if err := handle(encoded); err != nil {
			return err
		}
	}
	_, err := decoder.Token()
	return err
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
