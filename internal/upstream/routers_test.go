package upstream

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/prometheus/client_golang/prometheus"
)

const testID = "QmbWqxBEKC3P8tqsKc98xmWNzrzDtRLMiMPL8wBuTGsMnR"

func newTestRouters(t *testing.T, server *httptest.Server, timeout time.Duration) *Routers {
	t.Helper()
	t.Cleanup(server.Close)
	baseURL, err := url.Parse(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	routers := NewRouters([]*url.URL{baseURL}, timeout, prometheus.NewRegistry())
	t.Cleanup(routers.Close)
	return routers
}

func findProviders(ctx context.Context, routers *Routers) error {
	call, err := routers.FindRecords(ctx, httptest.NewRequest(http.MethodGet, "/", nil), ProvidersKind, cid.MustParse(testID), func(Record) bool { return true })
	if err != nil {
		return err
	}
	return call.Wait(nil).Err
}

func TestSilentRouterCausesAWarningIfItsCallersTimeOutFirst(t *testing.T) {
	t.Parallel()
	routers := newTestRouters(t, httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })), time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_ = findProviders(ctx, routers)
	for deadline := time.Now().Add(time.Minute); routers.GetWarning() == ""; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("there is no warning")
		}
	}
}

// lossyConn discards what it sends while isLost is set.
type lossyConn struct {
	net.Conn
	isLost atomic.Bool
}

func (c *lossyConn) Write(data []byte) (int, error) {
	if c.isLost.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestLostHTTP2ConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2 = true
	server.StartTLS()
	routers := newTestRouters(t, server, time.Hour)
	var latest atomic.Pointer[lossyConn]
	transport := routers.routers[0].client.Transport.(*http.Transport)
	transport.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		latest.Store(&lossyConn{Conn: conn})
		return latest.Load(), err
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := findProviders(ctx, routers); err != nil {
		t.Fatal(err)
	}
	latest.Load().isLost.Store(true)
	_ = findProviders(ctx, routers) // ends with its connection
	if err := findProviders(ctx, routers); err != nil {
		t.Errorf("the next request failed: %v", err)
	}
}

func TestListGivesItsFirstDistinctRecords(t *testing.T) {
	newRecord := func(port, metadataSize int) string {
		return fmt.Sprintf(`{"Schema":"peer","ID":"%s","Addrs":["/ip4/127.0.0.1/tcp/%d"],"Metadata":"%s"}`, testID, port, strings.Repeat("A", metadataSize))
	}
	for name, test := range map[string]struct {
		getRecord     func(index int) string
		expectedCount int
		expectedErr   error
	}{
		"repeated": {func(index int) string { return newRecord(index/100, 0) }, 2, nil},
		"many":     {func(index int) string { return newRecord(index, 0) }, maxRecordCount, errTruncated},
		"large":    {func(index int) string { return newRecord(index, maxListSize/50) }, 49, errTruncated},
	} {
		var records []string
		for index := range 101 {
			records = append(records, test.getRecord(index))
		}
		for mediaType, body := range map[string]string{ndjsonType: strings.Join(records, "\n"), "application/json": `{"x":[{}],"Providers":[` + strings.Join(records, ",") + "]}"} {
			count := 0
			err := readRecords(mediaType, strings.NewReader(body), func(Record) bool { count++; return true })
			if count != test.expectedCount || err != test.expectedErr { //nolint:errorlint // the error is not wrapped
				t.Errorf("%s as %s: got %d records and %v, expected %d and %v", name, mediaType, count, err, test.expectedCount, test.expectedErr)
			}
		}
	}
}
