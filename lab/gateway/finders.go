package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/node"
)

var standardTransport = &http.Transport{MaxIdleConnsPerHost: 8192, DisableCompression: true}

// finder looks id up. It returns the peer ids of the providers, and when it had
// the answer: the first provider if it streams, or else the whole result.
type finder func(ctx context.Context, id cid.Cid) (providers []string, answerTime time.Time, err error)

func newGoFinder(peer *node.Node, isStream bool) finder {
	return func(ctx context.Context, id cid.Cid) (providers []string, answerTime time.Time, err error) {
		var options lookup.Options
		markAnswer := func(lookup.Provider) {
			if answerTime.IsZero() {
				answerTime = time.Now()
			}
		}
		if isStream {
			options.OnProvider = markAnswer
		}
		result, err := peer.Find(ctx, id.Hash(), options)
		markAnswer(lookup.Provider{})
		if err == nil && result.Outcome != lookup.Found && result.Outcome != lookup.NotFound {
			err = fmt.Errorf("%s: %s", result.Outcome, result.Reason)
		}
		for _, provider := range result.Providers {
			providers = append(providers, provider.ID.String())
		}
		return providers, answerTime, err
	}
}

func newHTTPFinder(transport http.RoundTripper, url string, isStream bool) finder {
	return func(ctx context.Context, id cid.Cid) (providers []string, answerTime time.Time, err error) {
		accept := "application/json"
		if isStream {
			accept = "application/x-ndjson"
		}
		body, err := openBody(ctx, transport, url+"/routing/v1/providers/"+id.String(), accept)
		if err != nil {
			return nil, answerTime, err
		}
		defer body.Close()
		for decoder := json.NewDecoder(body); ; {
			// A line of a stream has ID, and a JSON response has Providers.
			var value struct {
				ID        string
				Providers []struct{ ID string }
			}
			err := decoder.Decode(&value)
			if answerTime.IsZero() {
				answerTime = time.Now()
			}
			if errors.Is(err, io.EOF) {
				return providers, answerTime, nil
			} else if err != nil {
				return nil, answerTime, err
			}
			if isStream {
				providers = append(providers, value.ID)
			}
			for _, provider := range value.Providers {
				providers = append(providers, provider.ID)
			}
		}
	}
}

// openBody returns the body of a response with status 200.
func openBody(ctx context.Context, transport http.RoundTripper, url, accept string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept", accept)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		message, _ := io.ReadAll(response.Body) // the status is reported in any case
		return nil, fmt.Errorf("%s: %.100q", response.Status, message)
	}
	return response.Body, nil
}

func fetchBody(ctx context.Context, url string) ([]byte, error) {
	body, err := openBody(ctx, standardTransport, url, "*/*")
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}
