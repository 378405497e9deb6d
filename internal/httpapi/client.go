package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/policy"
)

// maxResponseSize is far above the response to MaxCIDCount CIDs.
const maxResponseSize = 64 << 20

// httpClient is shared, so that a Client needs no Close. It uses no proxy.
var httpClient = &http.Client{
	Transport:     &http.Transport{MaxIdleConnsPerHost: 256, IdleConnTimeout: idleTimeout / 2, DisableCompression: true},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// Client calls /api/v1 of one process. It is safe for concurrent use. A refusal
// by the process is an *Error. A timeout parameter of 0 selects the default of
// the process; only the context bounds the wait for a process that hangs.
type Client struct {
	// Token, if set, is sent as a bearer token. Without it, write and admin calls
	// use the local token of a process on this host.
	Token   string
	baseURL string
	target  *url.URL
	// groupQuery is "" except in a client of InGroup.
	groupQuery string
}

// NewClient returns a client for a URL such as "http://127.0.0.1:4180". The
// scheme may be omitted.
func NewClient(baseURL string) (*Client, error) {
	text := baseURL
	if strings.HasPrefix(text, ":") { // the value of WAYFERN_API for a process that listens on every address
		text = "localhost" + text
	}
	if !strings.Contains(text, "://") {
		text = "http://" + text
	}
	parsed, err := url.Parse(text)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" || strings.ContainsAny(text, "?#") {
		return nil, fmt.Errorf("API URL %q must have the form http://HOST:PORT", baseURL)
	}
	return &Client{baseURL: strings.TrimRight(text, "/"), target: parsed}, nil
}

// GetStatus describes the process.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return call[Status](ctx, c, statusPath, nil)
}

// Find looks up the providers of a CID. None of the four outcomes is an error.
func (c *Client) Find(ctx context.Context, cid string, timeout time.Duration) (FindResponse, error) {
	return call[FindResponse](ctx, c, findPath+url.PathEscape(cid)+formatTimeout(timeout), nil)
}

// Provide announces any number of CIDs, allowing timeout for each batch. After
// an error, the response has the results of the requests that completed.
func (c *Client) Provide(ctx context.Context, cids []string, timeout time.Duration) (ProvideResponse, error) {
	var total ProvideResponse
	for chunk := range slices.Chunk(cids, MaxCIDCount) {
		response, err := call[ProvideResponse](ctx, c, providePath+formatTimeout(timeout), cidsRequest{chunk})
		if err != nil {
			return total, err
		}
		total.Stored += response.Stored
		total.Unconfirmed += response.Unconfirmed
		total.Results, total.Warning = append(total.Results, response.Results...), response.Warning
	}
	return total, nil
}

// Withdraw stops providing any number of CIDs, which hides their records, and returns how many were provided.
func (c *Client) Withdraw(ctx context.Context, cids []string) (withdrawnCount int, err error) {
	return c.withdraw(ctx, c.selectPath(withdrawPath, groupWithdrawPath, ""), cids)
}

// WithdrawAtExpiry is Withdraw that leaves the records findable until they expire.
func (c *Client) WithdrawAtExpiry(ctx context.Context, cids []string) (withdrawnCount int, err error) {
	return c.withdraw(ctx, c.selectPath(withdrawPath, groupWithdrawPath, "?at_expiry=true"), cids)
}

func (c *Client) withdraw(ctx context.Context, path string, cids []string) (withdrawnCount int, err error) {
	for chunk := range slices.Chunk(cids, MaxCIDCount) {
		response, err := call[withdrawResponse](ctx, c, path, cidsRequest{chunk})
		if err != nil {
			return withdrawnCount, err
		}
		withdrawnCount += response.Withdrawn
	}
	return withdrawnCount, nil
}

// Stop makes the process exit, and returns shortly before it does. With handoff,
// a server first leaves the membership and passes its records on. A handoff that
// fails is logged by the process, which exits as after a crash.
func (c *Client) Stop(ctx context.Context, handoff bool) error {
	_, err := call[stopResponse](ctx, c, stopPath, stopRequest{Handoff: handoff})
	return err
}

// PrepareDowngrade makes a server hand off the keyspaces that the old software
// lacks. A refusal has status 409, and leaves the server a member as before.
func (c *Client) PrepareDowngrade(ctx context.Context, timeout time.Duration) error {
	_, err := call[struct{}](ctx, c, prepareDowngradePath+formatTimeout(timeout), struct{}{})
	return err
}

// GetNetworkStatus makes the process ask the leading coordinator for its summary.
func (c *Client) GetNetworkStatus(ctx context.Context) (NetworkStatus, error) {
	return call[NetworkStatus](ctx, c, networkPath, nil)
}

// ExecuteCommand relays a signed command, and returns once it is committed.
func (c *Client) ExecuteCommand(ctx context.Context, command policy.Command) error {
	_, err := call[struct{}](ctx, c, commandPath, commandRequest{codec.Encode(&command)})
	return err
}

func formatTimeout(timeout time.Duration) string {
	if timeout == 0 {
		return ""
	}
	return "?timeout=" + url.QueryEscape(timeout.String())
}

// call sends body with POST, or uses GET if body is nil.
func call[R any](ctx context.Context, c *Client, path string, body any) (result R, err error) {
	return callWithMethod[R](ctx, c, "", path, body)
}

// callWithMethod is call, with another method unless that is "".
func callWithMethod[R any](ctx context.Context, c *Client, method, path string, body any) (result R, err error) {
	request, err := c.newRequest(ctx, path, body)
	if err != nil {
		return result, err
	}
	request.Method = cmp.Or(method, request.Method)
	response, err := c.send(request)
	if err != nil {
		return result, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	if err != nil {
		return result, fmt.Errorf("read the response of the API at %s: %w", c.baseURL, err)
	}
	if err := json.Unmarshal(data, &result); err != nil {
		return result, fmt.Errorf("%s is not a Wayfern API: %w", c.baseURL, err)
	}
	return result, nil
}

// send returns only a response with status 200.
func (c *Client) send(request *http.Request) (*http.Response, error) {
	token, path := c.Token, request.URL.Path
	if token == "" && (request.Method != http.MethodGet || isOpenEnded(path)) {
		token = c.fetchLocalToken(request.Context())
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		// The cause is unwrapped because the URL may contain a CID.
		return nil, fmt.Errorf("no response from the API at %s: %w", c.baseURL, errors.Unwrap(err))
	}
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	failure := &Error{StatusCode: response.StatusCode}
	if json.NewDecoder(io.LimitReader(response.Body, maxResponseSize)).Decode(failure) != nil || failure.Message == "" {
		if response.StatusCode == http.StatusRequestEntityTooLarge {
			return nil, fmt.Errorf("the proxy at %s answered %s; lift its limit, which is client_max_body_size in nginx", c.baseURL, response.Status)
		}
		if response.StatusCode == http.StatusGatewayTimeout {
			return nil, fmt.Errorf("the proxy at %s answered %s; raise its timeout, which is proxy_read_timeout in nginx", c.baseURL, response.Status)
		}
		return nil, fmt.Errorf("%s is not a Wayfern API: it answered %s", c.baseURL, response.Status)
	}
	return nil, failure
}

func (c *Client) newRequest(ctx context.Context, path string, body any) (*http.Request, error) {
	method, content := http.MethodGet, io.Reader(nil)
	if body != nil {
		encoded, err := json.Marshal(body)
		if err != nil {
			return nil, err
		}
		method, content = http.MethodPost, bytes.NewReader(encoded)
	}
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, content)
	if err != nil {
		return nil, err
	}
	if body != nil {
		request.Header.Set("Content-Type", jsonType)
	}
	return request, nil
}
