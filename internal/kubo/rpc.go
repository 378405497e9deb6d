package kubo

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
)

const (
	// stallTimeout bounds each wait for Kubo's next value. A whole listing has no limit.
	stallTimeout = 5 * time.Minute
	// pingTimeout is the silence after which an HTTP/2 connection gets a ping, and the time for its reply.
	pingTimeout = 15 * time.Second
	// maxValueSize is far above any configuration or line of a listing.
	maxValueSize = 16 << 20
)

var errStalled = fmt.Errorf("no response for %s", stallTimeout)

// keyPattern matches a CID, a multihash or a datastore key, in any base that Kubo prints.
var keyPattern = regexp.MustCompile(`[a-zA-Z0-9_-]{20,}`)

// rpcError is an error that Kubo itself has reported. Its text is logged, so it has no key.
type rpcError string

func (e rpcError) Error() string {
	return fmt.Sprintf("%.300q", keyPattern.ReplaceAllString(string(e), "CID"))
}

// isReported reports whether err is an rpcError, after which other calls may succeed.
func isReported(err error) bool { return errors.As(err, new(rpcError)) }

// hasMessage reports whether err is an rpcError that contains text.
func hasMessage(err error, text string) bool {
	message, _ := errors.AsType[rpcError](err)
	return strings.Contains(string(message), text)
}

// isBlockMissing reports whether err is Kubo's statement that it lacks a block.
func isBlockMissing(err error) bool { return hasMessage(err, "ipld: could not find") }

// rpcValue has the fields of every response that the connector reads.
type rpcValue struct {
	// Of id. Addresses is an object in config/show.
	ID        string
	Addresses json.RawMessage
	// Of config/show. Before v0.38, Kubo had Enabled under Provider, and Strategy under Reprovider.
	Provide, Provider, Reprovider struct {
		Enabled  *bool
		Strategy string
	}
	// Of refs, pin/ls, pin/verify and files/stat.
	Ref, Err, Cid, Hash string
	// Of dag/get, for a dag-pb block.
	Links []struct{ Hash cid.Cid }
	// Of pubsub/ls, in a multibase.
	Strings []string
	// Of an error, whose Type is "error".
	Type, Message string
}

// rpcClient calls Kubo's RPC API from one goroutine.
type rpcClient struct {
	baseURL *url.URL
	client  http.Client
	// waitDuration is the total time for which Kubo has worked on calls.
	waitDuration time.Duration
	// isProxied means that the last response had another Server header than Kubo's.
	isProxied bool
}

// fetchValue returns the response to a command that has one value.
func (c *rpcClient) fetchValue(ctx context.Context, command string, query url.Values) (result rpcValue, err error) {
	count := 0
	err = c.streamValues(ctx, command, query, func(value rpcValue) error {
		result, count = value, count+1
		return nil
	})
	if err == nil && count != 1 {
		err = fmt.Errorf("%s: the response has %d values, expected 1", command, count)
	}
	return result, err
}

// streamValues passes each value of a response to handle. It fails unless the response is complete.
func (c *rpcClient) streamValues(ctx context.Context, command string, query url.Values, handle func(rpcValue) error) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s: %w", command, cmp.Or(context.Cause(ctx), err))
		}
	}()
	waitForKubo := func(wait func()) {
		startTime, timer := time.Now(), time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
		wait()
		timer.Stop()
		c.waitDuration += time.Since(startTime)
	}
	target := c.baseURL.JoinPath("api/v0", command)
	// Without offline, Kubo would fetch a missing block from other nodes.
	target.RawQuery = strings.TrimSuffix("offline=true&"+query.Encode(), "&")
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.String(), nil)
	if err != nil {
		return err
	}
	var response *http.Response
	if waitForKubo(func() { response, err = c.client.Do(request) }); err != nil { //nolint:bodyclose // closed below
		return errors.Unwrap(err) // the URL may have a CID or a password
	}
	defer response.Body.Close()
	c.isProxied = !strings.HasPrefix(response.Header.Get("Server"), "kubo/")
	body := &io.LimitedReader{R: response.Body}
	for decoder := json.NewDecoder(body); ; {
		var value rpcValue
		body.N = maxValueSize
		waitForKubo(func() { err = decoder.Decode(&value) })
		switch {
		case value.Type == "error" || value.Err != "":
			return rpcError(cmp.Or(value.Err, value.Message))
		case response.StatusCode != http.StatusOK:
			return fmt.Errorf("the status is %d, expected 200 from Kubo's RPC API", response.StatusCode)
		case errors.Is(err, io.EOF) && body.N > 0:
			if message := response.Trailer.Get("X-Stream-Error"); message != "" {
				return rpcError(message)
			}
			return nil
		case err != nil:
			return fmt.Errorf("read the response: %w", err)
		}
		if err := handle(value); err != nil {
			return err
		}
	}
}
